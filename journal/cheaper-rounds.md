# Why rounds took so long

**Problem.** A small job took 10 to 22 minutes with its rounds, against 4 without. A round's trip cost 3 to 15 of the main pass, and a round for one office could undo another's answers.

**Where the time goes,** in `absences.py alike` on real nodes: the main pass took 70 s, and three rounds 253 s, for 873 trips and 1,710 anchors. Saving, regrouping and counting took 2 to 5 s a round.
So the passes of anchors bind a small job, and then the number of rounds.

## Trials

In one process on pythia-14m, with the product's layers, codec, optimizers and merges, from a script that was not kept. Six offices have notes and three facts each, with questions that differ by one word (`harness/facts.py`).
All had one round together, and then those with a wrong answer had more. Each figure is one run, and runs differ a good deal. CPU seconds are of those later rounds.

| rule | later rounds until all 342 are right | CPU s |
|---|---|---|
| **With [the wrong anchors](bugs/chats-were-not-anchored.md)** | | |
| As it was: six anchors a step, half of them chats | over 6, with 24 wrong; over 3, with 40 | 83 for three |
| The whole rate in every round | 6 | |
| A tenth of the rate | over 3, with 39 wrong | 95 |
| A warm-up for 30% of the round | over 3, with 21 | 80 |
| Anchors ten times as heavy as the trips | over 3, with 36 | 78 |
| Drawing each anchor by its own drift | over 3, with 43 | 84 |
| The offices' layers frozen | over 3, with 36 | 77 |
| Targets at a third of the temperature | over 3, with 2, and prose lost 0.11 nats | 86 |
| Every pupil stays until all are right | 3 | 84 |
| Nine in ten anchors are chats | 2 | 56 |
| **With the right ones** | | |
| Six, half of them chats | 3; 5 | 84; 131 |
| Three, half of them chats | 3; 5 | 56; 96 |
| Three, half of them chats, in 28 steps a round | 4 | 60 |
| **Three, 85% of them chats** | **2; 2** | **44; 40** |

Prose lost 0.008 to 0.016 nats in those rounds under every other rule. So what holds an answer is how many steps see it, as for learning one, and not the anchors' weight.
Keeping every pupil works too, but each would send all of its chats in every round. Fewer steps need more rounds.

**Rounds of three steps.** Their rate fell by the trips already made, so the last step had none. By the trips made before each step, two offices with three lone answers each needed 5 rounds and not 6, and with no notes 3 and not 4.
Three times the rate needed 4, but cost prose twice as much, and eight times needed 5.

## On real nodes

`absences.py branches` is that job, with two servers on 8 idle cores. Commits 17523c16 and a622571d ran alternately, at seeds 1 to 3. Each run was cut off after 125 s, with its scoring.

| | seconds | rounds | anchors | the worst office, in stock `transformers` |
|---|---|---|---|---|
| Before | All three were cut off | 6 or more; 6 or more; 4 | 1,952; 2,006; 1,415 by then | not reached |
| Now | 123; 87; 101 | 5; 2; 3 | 795; 347; 493 | 100%, all three |

**Shifts shorter than a round are still very slow.** These ran once each, on about two busy cores. Their labels are noisy, so every round is in vain, and each shift loses 15 s waiting for the pupils that have gone.

| pattern | seconds | rounds an office | the worst office |
|---|---|---|---|
| `long-groups`, seed 2 | 429 | 2 | 100% |
| `zones`, seed 1 | 1,170 | 2 to 6 | 100% |
| `groups`, seed 2 | Stopped at 1,200 | 4 or 5 | Not asked. Each one's last count was what it had before its rounds |

In each of the last two, one office's count fell to none during other offices' rounds, and came back. So anchors can still lose an answer whose odds are only just ahead.

## At the real size

This is arithmetic: 16 servers at 1.4 s a trip, and 2.4 s a step at rank 64. None of it was run.

| round | before | now | what binds |
|---|---|---|---|
| A few offices, in 128 steps | 48 anchors a step, three in a row at each server: 20 min | 15, one at each server without a trip: 10 min | The exchange, and one pass |
| All 400, with 50M tokens | 100,000 trips and 37,000 anchors, with no lag: 5 hours | 17,000 anchors, with the job's lag: 2.8 hours | The trips |
| The count after either | 3 min | The same | 16 forward passes an office |

A round of 256 steps or more now has the job's lag. That may halve each step, so it is as long as one of 128 without. Its answers were not measured.

A run at the real size then showed that a regrouping takes 40 to 55 s at rank 128, which each round adds.
It also withheld its model for three small offices at "0 of 1 right". Each did have one short answer, by a slip in the scenario's chats. But one free-form answer in three can be near by chance, and among 400 offices some will be.
So one wrong answer is still named, and gets rounds at the end, but it no longer withholds the model, leaves the job incomplete, or stops the main pass for an early round.

**What still binds.** An office with one wrong answer sends all of its chats. Under a deadline that is within the last tenth, but large offices then crowd out small ones that need several rounds.
The cure is for an office to send only the micro-batches that it got wrong when it last taught them. That needs a record at the office, and numbers that a round may skip. It was not built.
