# A lagging step is shortened again, by less

## The problem

[Deferring](deferred-steps.md) part of a lagging step broke three promises: [it could be taken twice, late or never](bugs/deferred-steps-taken-twice-or-never.md).
What is put off must land within K, as far as a step with no lag does, and must outlive a dead server.

## Options

The bound is on the rate times the curvature, from the recurrence with the passes' prediction, at the real job's mean lag of 0.86. Gains are in nats from `learning_rule.py`, one seed each, on the opinions, at rank 128 with `--lags 1 0 1 1 2 1 0`.
pythia-14m had 160 versions of 19 trips at 1.2e-3, and pythia-70m 48 of 16 at 1.5e-3. Other rules were patched in, and not kept.

| rule | within K | bound | pythia-14m | pythia-70m |
|---|---|---|---|---|
| 0.5.0: 0.37 at once, and the rest over about 30 steps | no | 4.1 | 0.2683 | 0.1266 |
| 0.37 at once, and the rest over 7 steps in a falling ramp, with no momentum | yes | 2.5 | 0.2717 | 0.1127 |
| The whole step at once | yes | 1.7 | 0.2717 | |
| 0.65 of the rate, and of the damping | yes | 1.7 to 2.6 | 0.2667 | 0.1248 |
| 0.4 of both | yes | 1.7 to 4.2 | 0.2576 | |
| **1 / (1 + 0.6 × lag) of the step: 0.66 here** | yes | 2.5 | **0.2647** | **0.1279** |

A lower damping gives the damped directions their step back, so those two rows have the higher bound only in the others.

- **No short deferral is much steadier than a shortened step.** Of those that we tried in the recurrence, none that ends within 7 steps passed 2.5. Keeping the momentum gave 2.8, but its tail then passes K. A part that lands late is itself a lag.
- **The ramp did not learn better overall.** It won on the smaller model, by exactly what the whole step wins, and lost on the larger one.
- To outlive a death, every server would also have to hold the last seven changes and add them again at each step. At the main job's rank that is about 0.8 GB a server, by arithmetic.

So nothing is deferred. The share follows each version's own mean lag, so a version with none takes the whole step. At a steady lag of 2 the bound is 1.4 where 0.5.0 had 1.6, and at 3 it is 1.3 for 1.0.

## What it costs

Nothing in pace, and 1.3 points of the smaller model's gain. The larger one gains 1.0 more. A short job no longer ends with its last 20 versions' steps still owed.

**Not measured: phi-1_5, and any long job.** phi-1_5 at rank 128 swung at a bound of 1.7 and did not at 4.1. Whether it does at 2.5 is the first thing to run. The scale models behind the main job's projection had the deferred step.
