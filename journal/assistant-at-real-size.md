# The assistant's job at its real size

## The question that needs separate machines

The long job now has rank 128: 104M weights at each server, whose gradients and changes cross the tier at every version. Sixteen servers have run that only with passes and steps that sleep, and two real servers do not show a version's waits. So:

- Do lanes stay busy beside a real exchange and a real step of that size, at 1 Gbit/s?
- What is left of the pace when a quarter of the offices leave, with real anchors?
- Do the first update and `stop` take under a minute, with checkpoints of over a gigabyte?

The smallest cluster that answers these is the job's own: 16 servers of 8 cores, and the machines that 400 offices' memory needs. Like machines differ by 2x, so the release and lockstep run on the same ones.

## The slices

`assistant` on 32 virtual AMD EPYC machines of 8 cores, with each server capped at 1 Gbit/s. The four largest offices had machines of their own, and the rest shared twelve. The rows ran in the order 2, 1, 3, once each, and every audit was clean.
Hosts took 41 to 50% of four servers' time during row 2. One server was that slow in row 1, and two in row 3, so the rows did not meet quite the same machines. Lockstep was not run.

| | slice | trips/s: whole slice | all present | a quarter away | lanes busy, all present | longest without a trip, as they leave | a server's GiB | first update; `stop` |
|---|---|---|---|---|---|---|---|---|
| 1. Release 0.4.0, rank 16 | 261 s | 7.1 | 10.7 | 7.2 | 82% | 30 s | 7.6 | 124 s; 36 s |
| 2. 57e5ca84, rank 128 | 261 s | 6.0 | 5.8 | 7.2 | 46% | 35 s | 14.1 | 138 s; 100 s |
| 3. ecc31fe3, rank 128 | 421 s | 10.9 | 11.5 | 12.5 | 90% | 0.8 s | 13.5 | 101 s; 71 s |

The three columns after the first leave out the time before the whole tier had joined. Over that part of each slice, the rows made 8.4, 6.7 and 12.1 trips a second. Row 3's longer slice dilutes its one regrouping.

## What row 2 showed, and sleeping passes had not

It made 11 trips a second between stalls, and stalled for half of the slice.

| cause | cost | mended in row 3 by |
|---|---|---|
| Four servers loaded late, one sat out as too slow, and it was let back in | Three regroupings of 40 to 55 s | Waiting for loaders as long as a regrouping would take, and sitting out only when that repays. One server was still late. |
| A checkpoint's 1.2 GB of moments was gathered on the stepping thread | 20 to 28 s with no step, every 35 s | Gathering beside the steps, and spacing checkpoints by their size |
| Offices on crowded machines timed themselves for a minute | 85 s before the job was decided | Shorter trials |

These landed together, so the runs do not separate them.

## What binds now

- **A trip takes no less than the release's:** 1.0 to 1.3 s on a server that has its cores, in all three rows. The cheaper passes pay for the higher rank, and no more. With all present the pace is the release's, and the whole gain is in [the tokens that the rank saves](rank.md).
- Busy servers' cores were 11 to 22% idle, as in [earlier slices](real-size.md), and 5 to 8% went to the kernel.
- The two slowest servers had idle lanes when sampled. The mean of 90% busy includes them.
- A regrouping still costs 35 s with no trip. `stop` is a checkpoint of 17 s and then 36 s of scoring, most of it the slow servers' tail.
- The slice is so early in its job that anchors hardly weigh. With their full weight, the paced tier keeps 94% of its pace as a quarter leave.

**The projection.** Stand-in models needed 0.11 of the release's tokens at eight times its rank, with the lag. At the paces with all present that is 9.7 times sooner, and about 5 hours against 51.
It leaves out rounds of answers, and the shorter lagging step that a high rank has had since. Nothing has trained phi-1_5 for long enough to confirm it.

[Later runs](rank.md#the-lag) put the share at 0.22 with that shorter step, and at 0.14 with the step that replaced it. At these paces that is **7.7 times sooner, or 6.6 hours,** still without rounds.
