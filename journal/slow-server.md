# A slow server, and a firewall that forgets

## The problem

`slow-shard` kept 80% of its clean throughput, and 77% with 2 MiB tensors, against a target of 85%. A run is
120 s, so it may lose 18 s. The slow server's share is 6.75 s of that, and cannot be had back: with
small tensors the rate follows the budget, and with large ones the cores. Updates counted by the second showed the rest:

| cost, with small tensors | before | now |
|---|---|---|
| The firewall forgets every connection, and nothing is applied | 11 s | 3 s |
| Versions wait for the slow server's passes | 6 s at 60% of the speed | 2 s at 55% |
| From its slowing until it sits out | 30 s | 11 s |
| The regrouping | 2.5 s | 2.5 s |
| The first checkpoint comes after | 41 s | 11 s |
| The last evaluation | 45 s | 13 s |

## Runs

Separate machines, as in [scale.md](scale.md). One run of each, on one set of machines, with clean audits. Other work on speed
landed between the rows. *Least* is the micro-batches that the worst-served office saved, and the median office's, under the faults.

| | small: clean, slowed tokens/s | kept | least | 2 MiB: clean, slowed | kept | least |
|---|---|---|---|---|---|---|
| Before (8bf4007) | 162,100; 145,600 | 90% | 28 of 202 | 351,500; 284,700 | 81% | 1 of 7 |
| A second connection, and hurried evaluations (fe16022) | 173,700; 174,600 | 100% | 43 of 258 | not run; 329,400 | | |
| Samples, a fair line, a quicker judgement (8d11ed8) | 181,100; 158,000 | 87% | 334 of 373 | 354,500; 324,400 | 92% | 6 of 13 |
| And 1.5 s of waiting work (bcdf0d8) | 181,300; 161,800 | 89% | 336 of 386 | 365,000; 324,400 | 89% | 11 of 13 |

## The 90% and the 100% were a bug

Fifteen servers did more after the reconnection than sixteen had done before it. Scarce credit goes to the office
furthest behind, and an office that joined took its place at the data plan's clock. But `max_seconds` and `max_tokens` run that
clock down far faster than any office works. So whoever joined later stood ahead of the others for good.

After the reconnection the nearest offices were first back, and kept the credit. Their short round trips used the budget better.
Others had nothing for 100 s, and even a clean run starved the offices that placement had moved. Nothing was lost, but
such a job trained on the wrong mix. The release has the bug, and its published figures profit from it.

A newcomer now takes its place beside the median office of its server. The scenario also reports the worst-served office.

## A dead connection

A shorter limit on silence would drop connections that a lost packet or a busy server has only delayed, with their trips. We did not try it.
Instead a server sends a heartbeat every second, not every two. After 1.25 s and two round trips of silence, the office dials
the same server again. It moves only if that handshake ends while the old connection is still silent. Whatever delays
the old one should delay the new one too, so a wrong doubt costs one handshake, at most every 10 s.

| connections replaced | |
|---|---|
| `slow-shard`, after the firewall forgot 400 | 399 or 400 |
| Its clean runs, and `fleet` with 1,000 offices on full cores | 0 |
| `wire` with the packet shaper: 16 offices, async and lockstep, 120 s each | 0 |
| The same with 3-5% loss | 1 |

## Evaluations in a tight budget

An evaluation gets a quarter of the budget, which here holds two offices at a time on each server. The first checkpoint and a
regrouping both waited for all 400.

| option | first commit | cost |
|---|---|---|
| Leave out those that still wait once a checkpoint is due (fe16022) | 14 s | A quarter of the budget for 13 s after every start, and one more message |
| **Score a sample of 32, or as many as fit at once** | 11 s | A quarter for 5 s. `loss_before` and `loss_after` cover only the sample. |

Each server picks its sample by a hash of the names, so the same offices tend to be compared. A rise in a sample is put to all offices
before it can end the job. The last evaluation hears everyone, and has the whole budget. That is the step of 5-8% in a server's RSS at the end
of a run with 2 MiB tensors. The default budget holds all of a server's offices at once, so nothing changes there.

## Noticing a slow server

A server's pace faded over 2 s, so it took 3 s to pass three times the median, and the leader wanted two such reports. Now a pass that is three
times slower than expected shortens that memory to 0.5 s. After one slow report, versions stop waiting for the server, which does no harm if
it was chance. Its credit and its offices are still taken only after two.

## Offices that wait at a slow server

An office cannot move until its accepted trips have ended, and the design forbids dropping them. The independent check had seen waits of 61-65 s.

| a server accepts | longest time between an office's accepted trips | clean tokens/s | 1,000 offices |
|---|---|---|---|
| 3 s of work, beyond its links' share and its headroom | not told apart from the bug | 351,500 | |
| 3 s, with the headroom inside it (8d11ed8) | 63 s, ended by the reconnection | 354,500 | 325,500 |
| **1.5 s** (bcdf0d8) | 37 s | 365,000 | 331,800 |

A clean run has 19 s, since 400 offices share 45 trips a second. A second run had 32 s. The wait still grows with the slowdown.

## When the slow server is the leader

A third pair kept only 83% with small tensors. The seed always slows the same server, and this time it had won the lease.

The handover took 6 s. A leader that stood down released its lease while a renewal was under way, which took it again for 3 s. Since
1a67355 it waits for that renewal, and starts no other. With 4 servers on one machine, ten runs each in turn, the handover took 4.8-5.2 s
four times before, and 1.6-1.8 s every time after.

**That did not reach the target.** With the leader chosen as the slow server, the full scenario kept 83% and 84%, against one clean run between them. Until it has stood down, a slow leader
delays every seat and every version, so the tier runs at about 40% of its speed for 7-10 s. It stands down only once its offices have left. Standing down
at once might save a few seconds, and was not tried.

## Left

The regrouping still drains the tier, commits, and has every office connect again. With 2 MiB tensors a version takes 9 s, so the slow
server is never left out. It is tried again after a minute, and then after twice as long.

The runner's own test was once loosened after it failed on busy cores (bb978e4), against our rule. 19f6fd3 restored it, and took the time limit out of its job.
