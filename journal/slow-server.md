# A slow server, and a firewall that forgets

Versions now wait for a slow server's passes, [a ration at a time](bugs/gradients-off.md#the-slow-server). These runs are from before that.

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
before it can end the job. The last evaluation hears everyone, and has the whole budget. With 2 MiB tensors that added 5-8% to a server's RSS,
until its threads got [one heap](memory.md). The default budget holds all of a server's offices at once, so nothing changes there.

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

That did not reach the target. With the leader chosen as the slow server, the full scenario kept 83% and 84%. A slow leader delays every seat and every
version, so the tier runs at about a third of its speed until the leader has finished its own trips.

### What was tried next

Runs of 36 s, with the leader slowed at 12 s. Each figure is one run: the seconds of the tier's work lost in the next 22 s, against its rate just before. The
slow server's share is 1.4 s of that. The full scenario can spare about 9.6 s. A trip took about 8 ms of a core. Rows with the same letter ran in turn.

| | seconds lost | kept |
|---|---|---|
| The release (be18ce3), from full runs | 10.4, 12.6, 12.7, 15.3 | |
| A. A quicker handover (7d27c0c) | 9.4, 9.2, 10.0 | yes |
| A. And servers ask a slow leader for all their seats at once | 9.0, 14.4, 9.1 | no |
| A. That, and no credit after one slow report | 8.6, 9.9 | the credit |
| B. The handover, and no evaluation after a regrouping (b4c790d) | 7.8, 9.4 | yes |
| B. And the leader stands down at once | 7.9, 8.1 | no |
| B. That, and no credit after one slow report | 6.8, 6.2 | in part |
| C. b4c790d, with at most 1 s of work after one slow report | 8.4, 8.8, 9.6, 10.1 | yes |
| C. **And the leader stands down once it has under 4 s of work** (2e70f62) | 6.9, 7.5, 7.7, 8.5 | yes |

Rows B had the [native layers](native-layers.md), which did not stay. The options that lost were edits, not commits.

**The handover** took 3.3 s, and now takes 0.8. The slow leader spent 1.6 s on closing its gloo group, and only then gave up the lease. Its successor
then waited 1 s for it to join. Now it resigns first, and no leader waits for its predecessor or for a server that sits out.

**The evaluation.** Every generation scored its first checkpoint, with a quarter of the budget for 7 s. After a regrouping the registry now carries the
time until the next one is due. A start after a loss, a stop or a change of settings is still scored.

**More seats** raised the tier to about 55%, but the leader's tenth of a core then went on leading. In one run its own 47 trips took 23 s.

**Standing down at once** stops everyone until the leader's accepted trips have ended. With pythia-14m and four servers those took 25 s, during which the tier
otherwise keeps over half of its speed. Hence the bound of 4 s. About 150 trips are then replayed, for offices that the cut finds between servers.

**Credit** stops after one slow report only while the server has over 1 s of work. An idle server cannot be judged, so it would be let off at the next report.

**An office that had just moved** to the slow server, or reconnected to it, could not move again for 10 s. That kept the server in the tier, and is mended.

**A busy core.** One program shared the leader's core, and a second joined it for 1 s in every 4. That leader was deposed, and the tier was no quicker without it.
A server now sits out only at five times the median pace (4c0289b). In one more run the leader kept its place, but it still lost its offices, at three times.

### The full scenario, at 4b3b054

**The target is still missed when the leader is slow.** By then the machines had slowed, and a trip took 11-13 ms. The leader's chores then leave less of its
tenth, so its trips took about 9 s to finish, and not 5. We have no full run of this code on the quicker machines.

| 128 tokens, in the order run | tokens/s | of the clean run next to it | seconds lost, as above |
|---|---|---|---|
| A slow follower | 132,100 | 88% | 4.7 |
| Clean | 149,500 | | |
| A slow leader | 121,500 | **81%** | 10.5 |
| A slow follower | 126,600 | 89% | 5.7 |
| Clean | 142,300 | | |
| A slow leader | 117,500 | **83%** | 11.3 |
| A slow leader, with the release | 109,300 | **80%** | 15.3 |
| Clean | 136,700 | | |
| A slow leader | 110,500 | **81%** | 12.1 |

The machines kept slowing, which flatters a run before its clean one and wrongs a run after it. Against the mean of both neighbours, the first two slow leaders kept
83% and 84%, and the release 78%. Every audit was clean, and no step was dropped as stale. RSS grew by at most 1%, and the worst-served office saved 87-92% of the median.

| 2 MiB tensors, on other machines | tokens/s | kept | longest time between an office's trips | RSS, last third |
|---|---|---|---|---|
| Clean | 203,200 | | 38 s | +8.7% |
| A slow follower | 185,600 | 91% | 64 s | +6.7% |
| A slow leader, ten minutes later, with cores 6% slower | 169,100 | **83%** | 71 s | +3.8% |

The follower's run lost its offices' logs, so it has no audit. The others' were clean. The slow leader took 18 s for a trip, where a tenth of its speed would be 7 s,
and its worst-served office saved 43% of the median. The last evaluation now adds 0.4% to RSS. But the one heap grows in steps of 10-40 MiB through the run, by about a tenth in all,
also with no fault. These runs are too short to show where that ends.

## Sitting out did not get slower

The [independent check](fault-check.md) saw the last office wait 13.7 s at 800da91, and 9 s before. Its plan has every office reconnect 12 s after the server slows.
We ran that job (100 offices, 4 servers, pythia-14m, one machine) at both commits, in both modes, and moved the reconnection. Seconds count from the last gradient of the old generation.

| the reconnection comes | c2a5b1c: first office, last office | 800da91 |
|---|---|---|
| Within 1 s of the last gradient | 4.3-7.2, 9.7-10.8 (3 runs) | 5.3-6.4, 9.9-10.8 (4 runs) |
| At another time, or never | 1.9-4.6, 7.5-11.8 (8 runs) | 2.1-4.1, 5.2-10.4 (10 runs) |

The commits do not differ. A checkpoint that meets dead connections takes 3-5 s and not 1, since it waits for their contributions. That is the likely cause, though no run
reached 13.7 s, and the check's own records are gone. Its recorder also slows the nodes.

## Left

A slow leader must finish its accepted trips while it leads. Only handing over the lead within a generation would end that. The regrouping still drains the tier, commits, and has every office
connect again. With 2 MiB tensors a version takes 9 s or more, so the slow server is never left out, even if it leads. It is tried again after a minute, and then after twice as long.

The runner's own test was once loosened after it failed on busy cores (bb978e4), against our rule. 19f6fd3 restored it, and took the time limit out of its job.
