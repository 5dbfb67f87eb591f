# Offices stay connected through a regrouping

**Problem.** Each generation's end closed every connection. All offices then dialled, shook hands and were sent the shared block at once, at the servers that were trying to meet.
With 1,000 offices on full cores, release 0.2.0 had them back after 34 s.

| option | |
|---|---|
| Carry sessions into the next generation | Not built. Credit, trips in flight, contributions and the ledger all belong to one generation. It would be a second way through the at-most-once rules, to save one round trip. |
| Resume TLS sessions, or spread the dials | Not built. Both keep the storm, and an office's four round trips. |
| **End the session, and keep the connection** | Chosen. `Regroup` goes each way, and then come Settings, Hello and Welcome as on a new connection, so every check at the door still runs. |

A closed socket used to discard what an office was still computing. Now each piece of work has its session's number. Without that, the simulator finds a tensor in the next session.
The shared block now comes with an office's first credit, and not with its Welcome: among thousands, it would be out of date by then.

`python -m benchmarks.many_offices` on 32 idle cores, before (296c0f48) and after (1750858b). The second also has [the other changes for scale](thousands-of-offices.md), which were not timed apart. Each figure is one run.

| from a kill | all offices in | longest pause | dials |
|---|---|---|---|
| 1,000 offices, a follower of four servers: before | 5.0, 9.5, 4.0 s | 5.2, 7.9, 4.3 s | 1,325; 2,686; 1,247 |
| after | 2.4 s | 2.8 s | 502 |
| after, at 7a2b6625: a follower; the leader | 1.4; 1.4 s | 1.8; 1.8 s | 474; 500 |
| 5,000 offices, the leader of sixteen: after | 3.1 s | 3.1 s | 686 |

The dials left are the dead server's offices, which try it once more and then another. On idle cores the old code was already within 10 s, so the 34 s were mostly a shortage of cores.

**Not shown: 5,000 offices on only four one-core servers.** Two runs reached their time limit soon after the kill. In the second, two leaders had stood down within 5 s.
We think that followers with 1,250 offices each need more than the second for which an outnumbered leader waits.

**Costs.** An old generation's tensors may stay queued for 5 s, outside the new budget, before that connection is closed after all. Offices still move when their home server returns.
A server that is left out keeps its offices for a second or two longer than it did.

**What it turned up.** The simulator's draws changed, and two old faults showed. A test of shifts had passed only by its seeds: 11 of 50 failed without this change.
And a Hello with reread text was admitted after the leader had finished, so the job ended as complete with 23 of 24 saved. Such a Hello is now denied.
