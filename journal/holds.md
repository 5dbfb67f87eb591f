# Holds: how long everyone waits for one late gradient

## The problem

A version that would make a trip stale waits for that trip's gradient, so that a far office is not dropped for ever.
Once the version's seats are full, that wait stops every office.

With drafts a version of `fleet` took 160 ms, so K = 10 allowed 1.6 s. The rate of updates then had holes. On 4 servers with 100 offices,
under the packet shaper, it read 691, 552, 688, 0, 0, 1, 691 in successive seconds.

**The wrong guess was the disk.** The first hole fell on a checkpoint, twice, and a server did fsync its event log on its loop. That moved to a
thread (c7a7c32), and the holes stayed. With the run's folder in memory there was still one. Then we listed the stale drops: every hole came
just after one office had several.

A few lost packets in a row stall a link for a second or two, and its whole window goes stale together. Each drop doubled the hold, also for
trips that were already out. So one outage of one office made holds of 3, 6 and 12 s. With 400 offices some link is always in that state.

## Options

| | |
|---|---|
| No hold | Starves an office whose round trip is longer than K versions. Not built. |
| Keep seating gradients during a hold | Costs no throughput, but makes versions of many batches, so the gain at equal tokens would depend on the links. Not built. |
| **Count rounds, not trips** (a8e189b) | Trips that were in flight together count once. A trip's hold is fixed when its Output is sent. Only fresh trips teach the office's usual time. The least hold is 0.75 s and not 1.5. |

A dropped trip costs one forward pass and is sent again. A second of holding costs 200 trips in `links` and 2,500 in `fleet`. The targets
allow 1% of stale drops and we had 0.05%, so that was the thing to spend.

| one run each, on one machine | before | after |
|---|---|---|
| 4 servers and 100 offices: servers idle | 7 to 10% | 0.4 to 0.7% |
| tokens/s | 74,800 and 69,700 | 79,800 |
| `links`, seed 1: tokens/s | 24,000 | 26,700 |
| stale drops, of 11,700 | 0 | 39 |

The earlier `links` run also had a last trip that took 3 s, which is about half of that difference.

An office that is always late still gets in. Its hold doubles with each round that is dropped, and it then rests so that it cannot set everyone's pace.
The simulator's 600 seeds, which check that, passed unchanged.
