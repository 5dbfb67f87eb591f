# Forecasting a job

## The problem

An operator has to know before inviting 400 offices whether a job takes days or weeks, and what to
buy. The aim is a forecast within 20% of real runs. The first `plan` met that where links limit, but
was off by -80% to +123% where servers do. Those runs shared a busy machine, and differed from each
other by a factor of 2.6, so they could not say how much of that was the model's fault.

## The options

| option | result |
|---|---|
| A formula: the slowest of four stages | Not built. It cannot give a lockstep version's length, in which a large office makes several trips while the others wait. |
| A queueing model with its own copy of the rules (fec9534) | The figures above. It lacked the refresh's preparing pass, let five trips out where K = 5 lets six, and had to follow each change of the scheduler by hand. |
| A short real run | Not built. One machine cannot hold 400 offices and 16 servers at their real speeds. |
| The real `Client`, `Shard` and `Leader` on the simulator's clock, with timed passes | Built. It has no rules of its own. |

The simulator's own shells were no use, since they carry symbols, checks and random times. Checkpoints
and scoring stay formulas, because a job of over 40,000 trips is run in miniature and scaled up. For
400 offices on 16 servers that takes 12 to 42 s a mode, against 9 s before.

## Getting there

`benchmarks/studies/plan_check.py` on idle 8-core virtual machines. Each figure is one plan's time
against one run's.

| step | case | lockstep | overlapped |
|---|---|---|---|
| The real rules, but the shard was not told its pace, which limits credit | servers | +43, +40% | +37, +52% |
| | lanes | +59, +64% | +59, +85% |
| With the pace | servers | -12% | -1% |
| | lanes | -6, -4% | +6, +18% |
| | graphs | -13, -24% | -33% |
| Passes timed on the cores that a server gets, which may share a physical core | graphs | +26, +25% | -1, -9% |
| The first scoring no longer counted, as it comes before the first update; a newer scheduler too | graphs | -4, +3, +7% | +6, +10, +4% |

An office's passes took about 4 ms a trip more in a run than in a loop, which became a constant. Four
cases were then added, which nothing was tuned to. [The docs](../docs/plan.md#accuracy) have all ten, at 8b010f8.
An earlier round, on slightly older code, gave -14 to -25% for large-trips, -7 to -18% for many, and -7 to +9% for deep.

## A correction that lost

The plan is about a tenth too hopeful, in small and large trips alike. Part of that is the check,
which puts every node on one machine: with four other cores kept busy, the plan for large-trips rose by 8 to 22%
in lockstep and 2 to 8% overlapped. A factor of 1.1 on the server's passes was tried (14e4d70), in %:

| case | lockstep | overlapped |
|---|---|---|
| servers | -22, -7, -25 | -30, -1, -16 |
| uneven | -29, -14, -9 | -20, -30, +15 |
| graphs | +22, +20, +3 | +21, +24, +12 |
| many | -3, -6, -6 | +25, +16, -16 |
| large-trips | -5, -10, -4 | +3, -13, +9 |
| full | -21, -8, -6 | -28, -31, +2 |
| narrow-links (new) | -14, -13, -13 | -21, -15, -20 |
| three-lanes (new) | -1, -10, -9 | +19, +14, -8 |

On the six cases that both rounds have, it moved the mean error from -11% to -5%, but 12 of 36 were
beyond 20%, against 6. So it was taken out. The rounds were not alternated, and the spread is mostly
the machines': in two plans of one job, minutes apart, a trip took 40 and 60 ms. Timing for longer
should narrow that, and was not tried.

## Wrong guesses

- Held-out scoring looked too small to model with care. The first model charged every office the
  job's eight held-out micro-batches, though small offices have fewer, which put traffic about 25%
  too high. It also left out the first scoring's time on a slow link.
- At 1.3B parameters, spacing the scorings by link time alone gave the smallest of 400 offices 125 GB
  to send. The leader spaces them by their whole duration, which the servers' queue sets.
