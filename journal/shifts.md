# Balancing two shifts of offices

[One office by day and three by night](bug-day-and-night-offices.md), each with its own answer, left a model that never gave the day's answer.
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

**The aim held in the five jobs that completed, and the bug is not gone.** In the one that missed, the next factor gave the lone office 81% and took another to 0%, so none that we looked at was right for all.
Left to try: a second direction in the search, such as the difference of the shifts' averaged weights, which reached 0.95 and 100% in one trial.
