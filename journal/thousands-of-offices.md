# Thousands of offices

**Problem.** With 2,500 offices, release 0.2.0 kept 37% of its rate, and its leader needed 0.9 of a core at 10,000. Nearly all of those offices are idle at any moment, yet most loops visited every one.

| what visited every office | how often | now |
|---|---|---|
| A shard's tally, credit and sweep | Each poll | Idle sessions are summed in priority queues. Twenty seeds write the same logs with that switched off. |
| A newcomer's place in line; a contribution's usual length | Each arrival; each contribution | The median of 64 sessions; of the last 128 contributors. The second was 5% of a core with 1,250 offices. |
| The leader's test for a blow-up, and its list of movers | Each poll | They begin from the suspects and the movers. |
| Its recount of ranges | Each second | Once for each changed account. With the next row, a sweep and status of 10,000 fell from 744 to 166 ms. |
| Placement's sort, with a quadratic test of membership | Each second | It ends early when the loads are even. |
| The rest of a sweep, the status, and storing scores | Each 1 to 3 s | Rarer by the thousands of offices, up to five times. Attendance and shifts were not made incremental: their rules guard answers, and go by tens of seconds. |
| `Job.cut_of` | Each greeting | A dictionary. |
| Decoding the commit record and the job | Each poll of the registry | Only when their bytes change. |
| The roster | Each change, and each 30 s | Only entries from the newest known one on. If that one is not there unchanged, the registry may have been restored, and all are read. |
| Sightings, for expiry | Each 30 s | Hourly. A date that seems to have passed is read again. |
| Writing "still there" | Each minute | At most ten a second in the tier. |

Only the figures in that table were taken for one change alone.

**Idle offices took the graphs' memory.** A server kept a whole window's bytes free for every session, so 312 of them left none for graphs. We had expected 64 servers to be the hard case, and found 16 at 70%.
It now provides for no more offices than it can have trips open. `version_waits`, with 5,000 offices, a batch of 128 and a lag of 3:

| trips/s | 16 servers | 64 |
|---|---|---|
| Before | 7.8, all refreshed | 44.9 |
| After | 11.3 | 44.6 (3.9x) |
| After, with a lag of 1 | 11.3 | 28.3 (2.5x) |

`many_offices` at 1750858b, on 32 idle cores, with a profiler on the leader at 5,000. One run each, of 20 s just after the last office had enrolled:

| offices, servers | trips/s | leader's loop | another's | `status`, page, `/metrics` |
|---|---|---|---|---|
| 400, 4 | 136 | 0.22 | 0.17 | 0.8, 0.3, 0.3 s |
| 5,000, 4 | 123 (90%) | 0.57 | 0.47 | 2.1, 1.4, 1.7 s |
| 5,000, 16 | 441 | 0.51 | 0.28 | 2.5, 1.7, 1.9 s |
| 400, 4, at 7a2b6625 with no profiler | 132 | 0.25 | 0.19 | 1.1, 0.3, 0.2 s |
| 5,000, 4, likewise | 112 (85%) | 0.69 | 0.60 | 2.0, 1.2, 1.4 s |

The budget limits that rate, and not the cores, so a tier whose one core is full would lose more. In the profile, the largest part of the loop that is left is heartbeats.
The later commit also has survivors that keep their work. Its loops were busier, and enrolling 4,600 offices took 196 s against 110. We did not find out why.

`studies.leader_load` times the leader's reports, sweeps, statuses and checkpoints with no processes. On a busy machine, one run each:

| share of a core | 400 offices | 5,000 | 10,000 |
|---|---|---|---|
| Before | 0.034 | 0.51 | 1.02 |
| After | 0.011 | 0.031 | 0.094 |
| After, on an idle machine | | 0.026 | 0.055, 0.058 |

**A restarted server's late return.** We blamed the storm of handshakes. But a rollback begins a scoring, whose length grows with the offices, and a join waited for it.
In the simulator, a server that was back at 28 s rejoined at 32 s with no scoring, and at 146 s with one that ended at 143 s.

## With a third away, and with 64 real servers

`many_offices` with `--paces 0.45 0.6`, a batch of 128, a window of 4 and a lag of 2, on 32 cores. Passes and steps sleep, and the adapter is tiny. Offices are away for 200 s in every 600.

| offices, servers | trips/s | leader's loop | another's | etcd |
|---|---|---|---|---|
| 400, 16: four runs | 17.5 to 17.7 | 0.11 to 0.13 | 0.04 | 0.25 |
| 400, 64: three runs | 65.1, 69.6, 70.0 | 0.33 | 0.07 | 0.94 |
| 5,000, 16: one run | 17.4 | 0.61 | 0.17 | 0.44 |
| In the 30 s after a third left, and in the next 30 | 16.9, 17.4 | 0.82 | 0.15 | 0.98, 0.56 |

That job was young: the absent offices had taught a trip or none, so hardly an anchor ran. It shows what their number costs, and not what holding them does.

**The leader's loop was nearly full.** In the simulator, 95% of its rules' time was `_follow_crew`, which visits every office, and ran whenever one came, left or stalled.
Above a thousand offices those events now share a visit, at most half a second later. A version's close still has its own. The rules then took 0.04 of a core and not 0.27, with 5,000 offices and three leaving each second. The real processes were not run again.

**Slow enrolment was partly the benchmark's.** Each light office collected the garbage of all the others in its process. Without that, 4,600 were invited and in after 92 s.

**With anchors at work.** At 7c9945e3, on 32 cores that their host shared out: `many_offices 400 5000 --servers 16 --paces 0.08 0.15 --seconds 30 --away 600`, with the same batch, window and lag. One run.

| offices | trips/s | anchors/s | anchors' weight for each trip, where 0.5 is full |
|---|---|---|---|
| 400 | 81.1 | | |
| 5,000, all present | 79.4 | | |
| A third away and changing, 30 s and the next 30 | 80.2, 81.4 | 5.0, 6.2 | 0.40, 0.48 |

The leader's loop took 0.45 to 0.73 of a core. The paces allow 100 trips/s, so something else held both runs back, perhaps the offices' own processes, and that could hide a cost of up to a fifth.
At the same commit 64 servers made 59.5 trips/s and 16 made 17.6, with `--paces 0.45 0.6`. That is **3.38 times, just under the goal of 3.4** and under the runs above. It was one run, with the 400 offices in two processes, and the fall is not explained.

**Left for more machines.** At rank 128 a step's bytes alone take 1.6 s at a gigabit, and 64 such servers would fill a version in 1.8 s. So they need a quicker network or a larger batch. That is arithmetic.
