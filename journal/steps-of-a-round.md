# How many steps many facts need

## The problem

With 400 offices, a round of 11,481 trips took their right answers from 7.7% to 10.5%, which is about chance. It showed each chat about twelve times, in 90 steps. A round had 32 steps, or the job's batch, however many facts it had to teach.

Two designs were compared: rounds with more steps, and vouched answers as a share of every step of the main pass, which has thousands of steps anyway.

## The study

`python -m benchmarks.studies.round_steps CORPUS` runs the product's layers, SOAP and step size in one process, and trains only the servers' block. Each office has five facts in four wordings, and one in a hundred has 150 more in two. A trip is ten chats of one office. 400 facts are then asked in a taught wording, and in one that nobody taught.

**Each figure is one run, on pythia-14m, at a rate of 3e-3 with a linear decay, and no lag.** It has no anchors and no main pass before the round. A first version used `peft`'s layers, and trained one layer more. Its rows are marked †. Chance is about 10%.

### Rounds, of twelve passes

| offices | trips in a step | steps | right, taught | right, in a new wording |
|---|---|---|---|---|
| 100, at rank 16 | 128 † | 22 | 8% | 7% |
| | 32 † | 87 | 34% | 31% |
| | 8 † | 345 | 75% | 67% |
| | 2 † | 1,380 | 78% | 71% |
| | 8 | 345 | 72% | 65% |
| | 3 | 920 | 72% | 66% |
| 400, at rank 32 | 128, as the product had | 87 | 18% | 17% |
| | 16 | 690 | 70% | 59% |
| | 6 | 1,840 | 84% | 68% |

Steps help until there are about 300 for 100 offices, and then hardly at all. With 400 they still help at 1,840. No arm reached 90%, which may be this small model's limit. Plain LoRA with AdamW on SmolLM2-135M-Instruct, on the pooled chats of 400 such offices, had 52% in a new wording after 576 steps of 64 chats, 80% after 864 and 99% after 1,728. With 100 offices it had 62% after 96 steps of 320 chats.

**Three rounds teach what one as long does.** Three of four passes, each with its own decay, gave 11%, 33% and 63% in a new wording, against 65%. After the first, the count was still at chance. The loss then fell with every round, from 3.26 nats an answer to 2.45 and 1.38. That is why [rounds stop by the loss](when-rounds-stop.md).

### A share of the main pass

The same 100 offices, twelve passes and 345 steps, each of which also has 2,048 tokens of prose. The answers are then about an eighth of a step's tokens. In the main job they would be well under a hundredth.

| an answer's token weighs | right, taught | right, in a new wording | prose's loss |
|---|---|---|---|
| 1 | 10% | 10% | 3.71 |
| 8, so that they weigh as much as the prose | 17% | 14% | 3.74 |
| No prose: a round | 72% | 65% | 6.84, with no anchors |

**Prose drowns them,** [as it has before](bugs/answers-drowned-in-a-step.md). SOAP divides by the whole gradient's noise, and damps a step by its tokens. More weight, a second optimizer state for the answers, and a job ten times as long were not tried. The second would make such steps a round's steps, taken between the others.

## The rule

**A round's steps are the root of 32 times its trips,** or more if the job's batch is smaller. The main pass's batch grows with a root too.

| trips | batch before | steps before | batch | steps |
|---|---|---|---|---|
| 32: one office | 1 | 32 | 1 | 32 |
| 1,536: 48 offices | 48 | 32 | 7 | 222 |
| 2,760: the study's 100 | 100 | 28 | 9 | 297 |
| 11,481: the 400 | 128 | 90 | 19 | 606 |

| set aside | why |
|---|---|
| A fixed batch of 8, so that steps follow the facts | 1,435 steps for 400 offices, on half of 16 servers. With 100 offices, steps beyond the root's gained at most 4 points. With 400, 2.7 times the steps gained 10, which was measured after the rule was chosen. A second round may gain as much in less time, but was not run. Try this first once a step is quicker. |
| Room in each batch for every pupil, as before | That is what left 400 offices with 90 steps. It was added when a trip queued for 22 s in the simulator, whose seed 917 passes without it. |
| The job's lag in any round of 256 steps, as before | Those steps are no longer spare. A round now has it only with twice the steps that it needs. |

On real nodes, with 48 offices, pythia-14m, a batch of 128 and three rounds, the export gave 178 of 192 facts after 4,635 trips. It had given 97, and 189 with a batch of 4. Prose kept 0.048 of its gain of 0.062. That is one run.

## What is left

- **It has not been run at full size, nor on a model larger than pythia-14m.** One arm of the study on SmolLM2 had not ended after 14 minutes on one core, and was given up.
- **A round of 400 offices now has seven times the steps, for the same trips.** Each step has its exchange and its anchors, and no lag hides them. At the 6 s a step that 16 servers once made with a small batch, 606 steps take an hour, where the 90 took 17 minutes. The time of one small step is now what to shorten. Whether a lag costs answers was not measured.
- The rate is the job's, which suits its own batch and length. No other was tried.
