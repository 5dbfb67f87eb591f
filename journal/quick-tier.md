# Where a quick tier's time goes

**Nothing here ran on a GPU.** One was asked for twice more, and none came.

`python -m benchmarks.quick_servers tier`: four real servers whose passes sleep 6 ms a trip, and 400 real offices that replay one trip, at skew 0.7 on shaped links. The largest has 5.8% of the text, 35 Mbit/s, 190 ms and 0.5% loss.
All run on 16 cores of one machine, beside another such run. The server block has one layer, so `--step` sleeps in place of the real block's step. At rank 128 on 1 Gbit/s its exchange alone takes 1.3 s, by arithmetic, so 1.5 s is the likelier of the two steps here.
Unless it says otherwise, each figure is one run, with a process for each lane.

## The limit

| for a billion tokens, by arithmetic | hours |
|---|---|
| The lanes: 1.95M trips at 6 ms, on four | 0.8 |
| The largest office's box: 113,000 trips at 0.17 s | 5.3 |
| 15,300 steps of 1.5 s | 6.4 |
| **The largest office's uplink:** two tensors of 4.06 bits a value, with TCP's headers, 0.25 s a trip | **7.9** |

So only one machine matters, and every other must keep out of its way.

## The table

Hours are projected from the largest office's pace over 30 to 70 s. A trip runs from its credit to its result.

| | hours | the largest office's uplink | half and 99% of all trips, s | of the largest office's |
|---|---|---|---|---|
| The middle of the job, steps of 1.5 s | **8.8** | 93% | 2.1, 6.0 | 5.0, 7.0 |
| That in lockstep | 18.3 | 56% | 2.4, 3.3 | 2.7, 3.5 |
| The first minute, steps of 1.5 s, before the changes; three runs | 46 to 83 | 17 to 22% | 28 to 32, 50 to 52 | 6 to 38, 30 to 40 |
| The first minute, steps of 0.05 s, before the changes | 75 | 20% | 28, 39 | 26, 41 |

| seconds of the largest office's mean trip | credit to tensor 1 | waits for a pass | forward | tensor 2 to tensor 3 | waits for a slot | backward |
|---|---|---|---|---|---|---|
| The middle | 2.21 | 0.01 | 0.03 | 2.44 | 0.30 | 0.09 |
| The first minute, steps of 1.5 s, before | 3.56 | **10.85** | 0.18 | 1.32 | **13.82** | 0.20 |
| The first minute, steps of 0.05 s, before | **7.41** | 0.83 | 0.28 | **15.65** | 3.64 | 0.47 |

In the middle its trips wait in its own uplink's queue, as they should. A server's lane computes 11% of the time. Its event loop is busy for 51%, with TLS, frames and the rules, and nothing waits for a disk.
The lane's two places wait for the step 49% of the time, and for offices 20%.

## Why the last were last

**They waited for others.** The data plan lets an office lead by up to a tenth of its work, and all took that at once: some 50,000 trips. The tier then ran into whatever bound next.

- With long steps, that was the slots. A server admitted what its lane could do, 167 trips a second, but steps took 16. So 2,000 trips queued, and all grew old enough to go first.
- With short steps, it was the event loops and the machine itself. That queue is in the sockets, where no order of ours reaches. It also lengthens the round trips, by which a server then admits still more.

## Two rules

1. **A server admits no more than its steps can take:** its part of a batch for each step that fits a round trip and its backlog, and one more. The quickest of the last three steps counts. It is a cost, as a pass's is, so it needs no probing. An earlier try went by the versions' pace, which falls when less is admitted.
2. **Unless the servers are the limit, an office that is not large earns its lead as the clock runs.** It then goes at most a tenth faster than the office that the job waits for, so no queue forms, whatever would have bound.

Each by itself, in `plan`'s model of this tier, from the start, with two draws of the links. Steps of 3 s bind the job, and the largest office's share of them is 2.5 trips a second. Its link carries 3.9.

| | steps of 1.5 s, for 90 s: its trips a second | 99% of all trips, s | steps of 3 s, for 120 s | 99% |
|---|---|---|---|---|
| Neither | 0.58, 0.64 | 62, 70 | 0.43, 0.29 | 105, 96 |
| The first | 2.66, 2.66 | 11, 11 | 2.48, 2.49 | 15, 15 |
| The second | 2.93, 3.02 | 24, 23 | 1.90, 1.93 | 50, 47 |
| **Both** | **3.41, 3.41** | 5, 8 | **2.46, 2.46** | 15, 15 |

The overload ends by itself, so on a whole job this saves only its ten minutes or so. It came again with each regrouping, which renews the leads.
Four whole jobs in miniature, at skews of 0.3 to 0.9, took within 0.6% as long in that model with both rules as with neither.

With real servers the first rule alone took the largest office from 0.51, 0.38 and 0.68 trips a second to 2.54, 2.98 and 2.14, in alternate runs with steps of 1.5 s.
With steps of 0.05 s it did nothing: 0.42 and 0.40. That run is why there is a second.

**Not kept.**
- Admitting one version's trips until a step has been timed. It changed the start of every small job, for no gain there. The bound is 128 trips until then.
- Earned leads for every job, which we only reasoned about. Where lanes bind, the slowest server's offices hold the clock, and leads are what keeps the others busy.
- A slot ahead of the batch for the office furthest behind, likewise. Under the first rule alone it waited 0.8 s for one, and under both 0.04.

## What stands in the way of 4x lockstep

**The link, and the goal cannot be met.** The overlapped job is at 1.1 times its limit, and lockstep keeps the same link 49 to 56% busy. So no overlap gives over 1.8 to 2.0x at equal bytes. We measured 1.9 and 2.0x by that office's trips, with steps of 0.05 and 1.5 s.
For 4x it would need a trip in 0.14 s, and its box alone takes 0.17. Predicted rows would help both modes, and their coding would make the box the limit, at 0.30 s. A coder twice as quick would bring the job to about 7.5 hours.

The benchmark's hours go by the largest office. With another draw of the links the second largest, at 21 Mbit/s, was 6% further behind in the model.

## One server, by default

A GPU's lane shares the interpreter with the event loop, unless it is given a process, which has not run on a GPU. These changes make no new call to CUDA.
`python -m benchmarks.quick_servers`, 20 s each, four rows at a time on an idle machine. In the second column a pass also lasts at least the 6 ms a trip that a GPU might take.

| trips a second | calls only | with a GPU's time |
|---|---|---|
| Passes of up to 8, as before; on a busy machine | 38 | |
| Of up to 64, and the step holds the loop | 52 | 64 |
| That, and the kinds of pass fill evenly | 59 | 55 |
| Of up to 64, and passes hold the loop too | 70 | 77 |
| **All of these** | **89, 83** | **70, 81** |
| All, but a pass holds the loop for 60 ms at most, and the loop does not catch up | 66 | 64 |
| A process for the lane, with passes of up to 32 | 138 | 128 |
| That with up to 64, which fill evenly | 143 | 140 |

Those runs filled passes by starting the kind with more trips waiting. That could keep a version's last gradient waiting for long, so the kinds now simply alternate, which gave passes of the same sizes.
Holding the loop gains nothing with passes of 8 (36), and passes of 128 gained nothing more (102 against 107, and 83 against 113, on a busy machine).

**What stands in the way of 150:** one interpreter. The loop takes 5 to 6.5 ms a trip, about half of it in TLS, and the passes' calls 3.4 to 4.4, one after the other. So the lane's process stays.

## The guards, against release 0.4.0

| tokens a second, overlapped | release | now |
|---|---|---|
| `wire` for 60 s, on four cores of a busy machine, alternately | 4,443, 4,688 | 4,683, 4,469 |
| `links` to 200,000 tokens, likewise | 4,867, 5,356 | 6,460, 5,729 |
| Its gain, in nats | 0.224, 0.231 | 0.222, 0.222 |
| `slow-shard` for 60 s with small tensors, of the clean throughput; one run each on 32 cores | 67% | 68% |

Every audit was clean, and held bytes stayed within the budget. `slow-shard` misses its 80% in both, in a run half as long as the scenario's.
Its clean runs made 16,800 and 38,200 tokens a second, but the host stole far more time from the release's. Lockstep was not run.
