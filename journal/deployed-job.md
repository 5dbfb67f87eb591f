# The main job by the deployment route

`python -m benchmarks.studies.deployed_job DIR CORPUS hours`: SmolLM2-135M-Instruct at its defaults, with pseudonyms, etcd, shaped links, two servers and 16 unequal offices.
Twelve of them are open for different halves of a day of eight minutes. Each has notes, and 72 to 240 chats that teach two answers. Stock `transformers` is asked 24 new questions for each.
All nodes shared eight cores of a busy machine, so the minutes say little of speed. One run each.

| commit | ending | answers | rollbacks | minutes |
|---|---|---|---|---|
| 4c578de8 | None. It was stopped in its 27th generation: see [the cause](bugs/anchors-taken-for-silence.md). | Not asked | 8 in the first 24 minutes | 45 |
| 1cd1b9ce | Complete, with a clean audit, and handed over with no `approve` or `dismiss` | 100% for each of the 16 | 0 | 36 |
| 62af5c06 | The same | **78% in all.** Five offices gave 100%, four 50%, and the rest 62 to 96%. | 0 | 43 |
| 80a7a8dc | The same | **75% in all.** Six offices gave 100%, six 46 to 50%, and the rest 67 to 83%. | 0 | 49, with the questions |
| That, with `train.max_lag=0`. It derived a batch of 8, not 7. | The same | 100% for each of the 16 | 0 | 55, with the questions |
| 24c370e2, the fix, with `train.batch=7`. It derived no lag. | All 1,490 micro-batches were applied. It was stopped before its export was asked. | Not asked. Its last checkpoint gave the 32 right answers a mean probability of 0.977, against 0.595 at 80a7a8dc. | 0 | 55 |

The answers were lost to [a derived lag, which halved every step](bugs/a-lag-halved-the-steps-of-answers.md).
The job is sized from the offices that are open when it begins. So it derives a batch of 7 or 8, and only 7 had the rate that got a lag.
Two more runs were stopped in their first ten minutes, to free their cores: one with the older packing, and one on the fix that derived a batch of 8.

## Two wrong guesses

We first blamed the rules that [give small offices more steps](bugs/small-offices-had-too-few-steps.md): the looser packing, and the small crews' smaller batch. With no lag, both help.
These ran in one process on the same text, with the product's packing, crew's rules and optimizer, a copy of the anchors' rule, and no codec, lag or rehearsal. The offices' layer was frozen. That script was not kept.
A figure is the mean probability of the 32 right answers, in one run. Those marked † were stopped at about four fifths of the text.

| rules | SmolLM2 | pythia-14m | pythia-14m's gain on prose |
|---|---|---|---|
| Chats fill 32 micro-batches, and every crew has the job's batch | 0.66 | 0.07 | 0.139 |
| They fill 128, and a late office's weigh more | | 0.22 | 0.141 |
| **And small crews have a smaller batch** | 0.96 † | 0.69 | 0.126 |
| That, with a step's rate by at least the mean micro-batch's tokens | | 0.81 | 0.115 |
| That, with each sum divided by the mean micro-batch's tokens | 0.99 † | 0.84 | 0.101 |
| That, with no shorter step for few tokens | | 0.86 | 0.087 |

The last three were not kept. They cost prose, and weaken the rule that [keeps one-word answers from ruining it](bugs/merge-multiplies.md).
With today's rules one of SmolLM2's 32 answers still had a probability under 0.1 there, so the margin is thin.

## With the verdict by office and a frozen first layer

At b3cae5ef, with `hours` and at defaults, which derived no lag, on eight shared cores: all 16 offices gave 100% in stock `transformers`. The model was handed over with no notice, and the audit was clean.
Training took about 27 minutes, and the wait for sleeping offices' scores 4 more. No office needed a round. It has not run with `train.max_lag = 2`, nor since the rank, the reserve and the passes changed.

## With a lag of 2

At 54da0eaa, with `hours` and `train.max_lag=2`, in one run on five to thirteen shared cores: all 16 offices gave 100% in stock `transformers`. It ended as complete after 38 minutes, and an office fetched the model with no `approve`.
Of the servers' gradients 56% lagged by one version and 8% by two. No office needed a round, so this says nothing of [lessons](lessons.md). The export was asked, and the audit run, by hand afterwards.
The audit passed, but could not check some of one office's own steps, which was not traced. The job regrouped once at half time and called nobody.

## With feedback

Half of the offices now also have pairs and ratings, 400 in all. Both runs were at defaults, which derived a lag of 1.

| commit | servers | ending | answers | of 300 new pairs, the better is preferred | minutes |
|---|---|---|---|---|---|
| 275d0bef | two of 3 cores, on 8 shared with other jobs | Complete, and handed over. It was asked, and its logs audited, by hand. | 100% for each of the 16 | 91% | 43 |
| d2639895 | four of 2 cores, on 5 to 13 | Complete, and handed over with no notice. The audit was clean at every office. | 100% for each of the 16 | 83% | 26 |

The difference in the pairs was not traced. The second run had one round, at a mark: 8 offices, 143 trips, 25 steps, 249 anchor passes.

| minutes | first run | second |
|---|---|---|
| Until the first step: names are replaced, and the job gathers | 3 | 3 |
| The main pass, of about 2,200 trips | 30 | 17 |
| The round, while the other offices wait | 4 | 2.5 |
| Scores from offices that were asleep | 6 | 4 |

In the first run anchors took 48% of the lanes' time, and trips 35%. Each lane's thread was on a core for only half of the time that it was busy, and slept some 2,700 times a second, which points to the GIL.
So a server used 1.6 of its 3 cores, and the study now has more and smaller servers.
