# What a round's step waits for

## The problem

[Facts need many small steps.](steps-of-a-round.md) At full size a round's step took 11 s with one trip, whose passes took 0.3 s. The target was 2 s with eight trips, so that 400 offices' answers add half an hour.

## How it was measured

`benchmarks.studies.round_pace` drives the real rules in the simulator. It has 16 servers that differ by 2x, whose passes share their cores, and links of 20 to 50 Mbit/s. A whole trip takes 1.4 s on a middling server. Its figures are marked [S].
With the exchange at 2.5 s and anchors at 1.3 trips, it gave the old rules 10.9 s a step. Its other costs were then timed on phi-1_5's shape at rank 128, on one busy core:

| pass, in a round | 512 tokens | 256 | 64 |
|---|---|---|---|
| Forward, for a draft | 3.9 s | 2.0 | 0.7 |
| Backward, with its refresh | 9.6 | 4.6 | 1.9 |
| An anchor of chats; of prose | 8.6; 9.0 | | |

| a server's part in a step, on one core | the whole adapter | its first 32 ranks |
|---|---|---|
| Weights | 104M | 26M |
| On the wire at a gigabit, by arithmetic | 1.61 s | 0.40 |
| Coding, summing, SOAP and adding | 0.62 to 0.75 | 0.12 to 0.15 |
| The copy for passes | 0.07 | 0.06 |
| **In all** | **2.4** | **0.6** |

## Where the time went, and each change by itself

| [S], seconds for a step of eight whole trips, at three seeds | the whole adapter | its first 32 ranks |
|---|---|---|
| As it was: 43 anchors a step | 8.6 to 9.1 | 6.4 to 7.8 |
| One anchor for each server that has no trip, and at least six | 5.8 to 6.2 | 3.7 to 4.0 |
| And one pass a server, with trips fetched ahead | | 3.0 |
| **And anchors that may lag a version** | 4.4 to 4.5 | **2.7** |
| The same tokens, as sixteen trips of half the length | | 2.2 to 2.3 |

`benchmarks.studies.paced_round` checks that on sixteen real servers whose passes sleep, with 64 offices on shaped links. Its exchange is a sleep too, of the times above. Old and new ran alternately on four shared cores, for twelve steps of seven trips, with clean audits:
**8.0, 8.0 and 7.8 s a step at 8f9c5fa7, and 3.6, 2.8 and 2.7 now.** The cause of the 3.6 was not found. In another run, one step in ten took 4 to 5 s, when a slow server had both an anchor and a trip.

**Anchors took half of the step.** Beside an idle office, a round ran three at every server. That number had been chosen on two servers, and multiplied by the tier's size for no better reason than that each server could do as much.

**A version waited for an office.** Servers kept graphs, so a step was a forward pass, the office's answer and a backward pass in a row. Now a trip's draft goes out in an earlier version, and the step waits only for its exact refresh. That costs a second forward pass, in time that was idle.

**Some servers had three passes, and others none.** Slots ignored anchors, and went to the quickest servers. So the slow ones' trips reached K together, and one step in ten had twice its batch and took 13 s. Servers now take turns, within the time of the slowest one's pass.
Drafts and anchors' targets wait until the open version has nothing to run there. While targets were still being made, they had taken a step from 2.7 s to over 4.

**A round's offices weighed nothing.** Loads counted what was left of the main pass, so a server with many pupils borrowed no lanes. With one pupil and a batch of three, a step took 3.6 s, and now takes 2.3. Moving pupils as well gained nothing.

**Each server took on eight trips or more,** whatever the batch. See [the bug](bugs/trips-queued-in-a-round.md).

**Offices were sent the shared block again.** A round leaves it as it is, but each merge had news of its usual size. An office that had missed a few got the whole block before its next trip: 19 MB, by arithmetic. That news is now empty. This was not timed.

**One slow server set every step.** Only a server that was three times too slow lent its passes. With two at 2.8 times, a step took 3.9 s. In a round one now lends from twice the median, and the step takes 2.8.

## On sixteen real servers

One audited run of 4274ce97, before the last of those changes: phi-1_5's shape at rank 128, 150 pupils, and virtual Zen 4 cores on which a whole trip took 1.9 to 5.3 s. **A step of 10.7 whole trips and 4.9 anchors took 5.5 s,** and 6.4 on average. Its exchange took 1.2 s, against 4.1 in the earlier run on quicker machines.
Half of a step's passes ended within about 2.7 s, and the last after 4 to 6, at a server that changed from step to step.
Every fifth step lost 2 to 3 s more, as a merge gathered the optimizer's moments for a salvage. Most of those were the main pass's, which every server has. Now only the round's own cross, at a checkpoint too. That was not timed.

## What each costs in learning

All are single runs in one process, with the layers and the optimizer of `studies/round_steps.py`, from scripts that were not kept. Figures are right answers in a new wording.

| pythia-70m at rank 128, 50 offices, 167 steps | rate | right | prose's loss, with no anchors: 3.38 before |
|---|---|---|---|
| The whole adapter, 5M weights | 1.5e-3, the job's | 92% | 3.93 |
| | 4.5e-3 | 99.6% | 9.39 |
| **The first 32 ranks** | 3e-3, as for that rank | 84% | 3.77 |
| | 6e-3 | 92% | 4.81 |
| | 1e-2 | 84% | 5.42 |
| The first 16 | 3e-3 | 39% | 3.70 |

**So the first ranks cost this model about 7 points.** They are 1.3M weights here, and 26M in the job that gets them, since only a block of over 33M is cut down. No such model was trained.

| anchors in a step, for 100 idle offices that had 90% on pythia-14m | none | 3 | 6 | 15 | 15, a version late | 48 |
|---|---|---|---|---|---|---|
| After 42 steps for three others, who got all of theirs | 55% | 91% | 90% | 92% | 92% | 94% |

## What was set aside

| design | why |
|---|---|
| A lag for the trips | It was the first plan, and the quickest to build: 2.5 s a step [S]. But 345 steps for 100 offices on pythia-14m taught 60% with none, and **21%** with a lag of two. Unshortened steps gave 42%. |
| Closing a version without its slowest quarter, which then lags by one (`spare=0.3`) | It gains 7% [S], and 15% where passes vary by 30%. But at two seeds on pythia-14m, 60 and 66% became 59 and 49%. Unshortened steps gave 60 and 57%. |
| A round on one server, or a few | One server would need 6 core-seconds for SOAP, and 11 s for eight trips. |
| Sixteen ranks | They would save 0.3 s, and taught half as much. |
| Only the upper layers, whose inputs could be kept | It would halve each pass. Six layers cannot show what it costs a model of 24. |
| Giving slots to the server that had waited longest | No quicker than by the data plan. |

## What stands in the way

**The target of 2 s is missed by a third for eight whole trips, and by a tenth for sixteen half ones.** A step is now the exchange and one exact pass of the slowest server: 0.6 s and 1.9, with their jitter. A quicker one needs equal servers, shorter trips or a lag.
A lone pass also has about 0.3 s that only one core can do, in the interpreter and the head. The simulator leaves that out, and the step's own competition with drafts for the cores.

**Few chats still take a trip each in the main pass.** [That is on purpose:](bugs/small-office-reaches-few-steps.md) an answer is learnt by the steps that reach it. A trip of 64 tokens costs a fifth of a whole one. So 400 offices of 20 chats cost the main job one minute more than tight packing would, and 128 chats each would cost six.
Packing by the size of the roster would need a new recipe for snapshots, and was not built.

**Shifts that are shorter than a round** still take about four times as long for each trip [S], mostly for six anchors beside two or three trips. And no office has checked the weights that another shift left, so none is seen to teach in vain, and noisy labels use up all rounds. `absences.py groups` on two cores, which had been stopped after 1,200 s, ended after 1,140 s and seven rounds, with every office's answer at 100%.
