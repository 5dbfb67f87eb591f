# Balancing two shifts of offices

[One office by day and three by night](bugs/day-and-night-offices.md), each with its own answer, left a model that never gave the day's answer.
The aim: what is handed over is no worse, by all offices' held-out loss, than the mean of the weights at the end of each group's last turn.

The trials ran in one process on pythia-14m, with the product's layers, optimizers and reserve, at one seed, from a script that was not kept. There were 400 or 1,600 rows an office, and three orders of turns:
day first, night first, and shorter turns. Figures are the loss of an answer over all four offices, and the day's right answers. With everyone present they are 0.92 and 100%.

## Handing over that mean does nothing

That was our first plan. But the reserve makes each turn shorter than the last while the rate decays, so the last two ends are nearly one point: 1.30 to 1.61 for the last weights, the same within 0.05 for the mean, and 0% in all eight runs.

The rate was also unfair. It is cut to the share of the text that is present, so a micro-batch of the day counted a third as much as one of the night.

| tried | loss | the day's answers |
|---|---|---|
| One rate for both, the last weights (6 runs) | 1.08 to 1.51 | right in one |
| That with no decay, the mean of the ends (5) | 0.96 to 1.44 | right in four, but three of those lose another office's |
| That, with each group's weights averaged over its turns, mixed by the root of its text (5) | 1.03 to 1.12 | right in two |
| The cut rate, with the day's steps counted more, by the best of six factors (6) | 1.04 to 1.27 | right in two, and one of those loses another's |
| **One rate, and the same** (6) | 0.96 to 1.08 | right in five; another office falls to 72% and 84% in two |

No fixed mix serves: the best lay anywhere from none to all of the day's weights. So the offices must choose, and the good range is so narrow that the factors are a third of an octave apart.
Taking from the night's steps was worse than adding to the day's in four of the five runs that needed either, so the smaller shift's steps are the ones summed.

## The design

- Each block keeps the sum of one shift's steps and the turn's first weights beside its optimizer, so they roll back and resume with it. That is two more copies of the adapter in a checkpoint, once a job has a second shift.
- The blend is an ordinary last checkpoint, so nothing that hands over a model had to change.
- The final verdict is taken by whichever shift is awake, and that one prefers its own turn's checkpoint. So both shifts also score the kept checkpoints, and only one that is clearly better for all stays a rival.
- The price is one more turn of waiting, and 31 scorings an office.

## On real nodes

The `late` scenario, with the held-out loss that the offices reported:

| case | last | mean | chosen | factor | result |
|---|---|---|---|---|---|
| Lone office, night first | 0.618 | 0.939 | 0.518 | -0.125 | 100% at all four |
| Lone office, day first | 0.762 | 0.792 | 0.583 | 0.315 | **0% at the lone one,** 100% at the others |
| Night first, seed 2 | 0.619 | 1.081 | 0.511 | -0.099 | 100% at all four |
| Day first, seed 2 | | | | | **Ended as diverged** at 78%, before any balance: 0% at the lone one |
| Prose and German, seed 1 | 3.9195 | 3.9209 | 3.9190 | 0.031 | 95.0% of the gain with all present |
| Seed 2 | 3.9238 | 3.9254 | 3.9238 | 0 | 94.0% |

**A healthy job could still end as diverged.** The best checkpoint was from the middle of the night's turn, so the night offices seemed to have kept up since, and their first score after the day's turn ended the job.
The day's higher rate may make that likelier. So a rise no longer ends a job of two shifts early, and a real ruin runs to its end. That case was not run again.

**The aim held in the five jobs that completed, and the bug was not gone.** In the one that missed, the next factor gave the lone office 81% and took another to 0%, so none that we looked at was right for all.

**A late office could pass for a shift.** Among 60 small offices the reserve came to nothing, so one that came late found no shift at work, and got the whole rate. A shift that has finished but is connected now takes it in.

## Anchors

No blend can be relied on, because what tells the answers apart is which questions each shift has, and no step ever sees both. So something must push back during the turn, and harder as the model forgets.
A server already has tensor 1 of the absent shift's trips. Each version now runs a few of them with the weights at which the turn began and with the newest, and adds the gradient of the divergence, as rehearsal does with public chats.

These trials ran in one process, from a script that was not kept: the product's layers, optimizers, reserve and blends, five turns, no codec. "Right" means at least 90% at all four offices after the balance.
The first rows took an anchor's target from its own trip.

| tried | rows an office | right | notes |
|---|---|---|---|
| The balance alone | 800; 1,600; 3,200 | 2 of 2; 1 of 4; 0 of 1 | It fails as turns get longer. All but one had the day first. |
| Boosting the day's steps without its first turn | 800; 3,200 | 1 of 2; 0 of 1 | |
| A line between the shifts' averaged weights | 800; 3,200 | 1 of 2; 0 of 1 | |
| A seventh of the rate | 800 | 0 of 1 | |
| A gentle first turn | 800 | 1 of 1 | So was that seed without it. |
| The offices' layers frozen after the first turn | 800 | 0 of 4 | |
| Anchors, while those layers learn | 800; 3,200 | 4 of 5; 0 of 3 | We think that the model learns to know anchors by their age. |
| Anchors and frozen layers | 800; 3,200 | 2 of 2; 2 of 2 | |
| The same, with the turn's first weights as teacher, 64 anchors, one for four trips | 400; 1,600 | 8 of 8; 8 of 8 | Four seeds, both orders. Before the balance, only 3 of 16. |
| **The same with 512** | 400; 1,600 | 4 of 4; 2 of 2 | Before the balance at 1,600, the loss fell from 0.97 and 1.13 to 0.80 and 0.83. |
| 64 anchors, lost early in turn 2, 3, 4 or 5 | 1,600 | 3 of 4 | Lost in turn 4, one office got 47%. |

Replaying the labels too was right in its one trial, but would apply a micro-batch more than once.

At first a server kept only each shift's newest trips. On two servers an office moved between turns, and its old server went on using outdated anchors for over half of the weight.
The newest trips would also be mostly those of the office that finishes last. So a frozen turn starts a reservoir sample.

On real nodes, with 1,600 rows an office, and a change of turn whenever the job could get no further:

| case | last | chosen | the lone office | the others' fewest |
|---|---|---|---|---|
| No anchors, day first, seed 1 | 0.801 | 0.564 | 0% | 100% |
| The newest 64, day first, seed 1 | 0.582 | 0.557 | 100% | 100% |
| The newest 64, night first, seed 2, two servers | 0.570 | 0.564 | 100% | 100% |
| As it is, day first, seed 2, two servers | 0.590 | 0.570 | 100% | 99% |
| As it is, night first, seed 3, stopped and resumed in the first turn | 0.562 | 0.552 | 100% | 100% |
| As it is, three groups of one, one and two, seed 1 | 0.570 | 0.566 | 100% | 94% |

With Python by day and court opinions by night, and one client layer, the balanced loss was 3.811 without anchors and 3.783 with the newest 64, in one run each.

**Costs.** The servers make up to one more pass for four trips, which was not timed. The offices' layers learn only in the first turn, which was not measured at a deep cut.
Tensor 1 stays in a server's memory for longer. It is never written, which leads to the next part.

## Anchors that a restart takes

| option | verdict |
|---|---|
| Write them into checkpoints | Breaks *private*: tensor 1 is the text. |
| Copy them to other servers' memory | Does nothing for one server, or for `stop` and `resume`. Not built. |
| Keep each shift's last micro-batches back, to make new ones | Costs every job two more turns. Not built. |
| **Ask the offices again, and let no shift train until the other's are back** | Costs a turn, and only after a loss. |

An office sends only passages that it has sent before, so a server learns nothing new. A loss of up to an eighth of a shift's text makes nobody wait, or a tier of 16 would lose half a day to each crash.

**The first version never ended.** It renewed the grace of the shift that waited. With servers that lost their memory between every two turns, each shift then waited for the other's anchors for 40 turns, until the test timed out.
So the wait gets half of a grace and renews nothing.

Anchors now count in the budget. They take their room before credit is given, or an overloaded server would keep none. Every trip's tensor 1 had also stayed in memory until its version closed, in any job and outside the budget. That is gone.

## A restart was taken for a turn

The test of known gradients lost client halves in 5 of 30 runs on busy cores, and the audit passed them. The first office back after a regrouping became shift 1, though all had trained together.
While a shift was absent, merges were stepped at a rate of 0, which threw away gradients that the ledger counted.

- Until there are two shifts, an absence of under 10 s changes no turn. It is timed for each absence, and from a generation's start.
- Those merges now step at a 64th of the rate. Letting their sum wait was the other way, but it would be applied thousands of versions late, against *fresh*.

## A ruin in a job of two shifts

No rise could end such a job early, even if one shift was an office that came once. A rise is now excused only while the other shift can explain it: if that has trained since the best checkpoint, and those who see it have not done a tenth of their work since they first did.

## The wait alone did not save the answer

The tests of that wait passed, and the system test's easy task gave right answers even without it. The lone office's task did not. These are real nodes with 800 rows an office, one server, the day first, and nothing held out, so no balance.
The servers lost their anchors before each of the first two nights, unless a row says otherwise. The other three offices always ended at 100%.

| | the lone office's right answers at the end, by run |
|---|---|
| No recall, and nothing lost (two with the night first) | 100, 100, 100, 100 |
| No recall | 0 |
| The recall and the wait | 0 |
| The wait also covers a shift's first turn | 59; and 78 with turns too short for a recall |
| Offices stay in their shift after a turn of one checkpoint | 0, 0, 5 |
| The same, with the offices' layers wholly frozen | 0 |
| The same, but lost only before the second night | 100, 100 |
| A shift keeps its number at a generation's start | 100, 79, 68 |
| New trips replace recalled anchors | 100, 100 |
| **The first turn ends with a recall** | 100; and with nothing lost 100, 100, 100 |

We suspected the 64th of the rate, and then the recalled tensors. Both were sound: the model had forgotten the anchors themselves, giving them the day's answer 6% of the time.
At a generation's start, offices that had never come were not counted, so the lone office seemed a majority and became shift 0. The night took over shift 1, no change of turn was seen, and the teacher was the untrained model.

Runs of one seed differ a good deal, so two cannot show what replacing recalled anchors gains.

**A job that ends after the second turn** has only the first turn's anchors. With the newest 64 trips, the lone office had 0, 80 and 21% there. So a first turn that can go no further now ends with a recall, while its links are idle: 100 and 100%.
With the night first, one office had 82% at that point, up from 31% at the end of its own turn. A first turn that its hours cut short still has only the 64.
