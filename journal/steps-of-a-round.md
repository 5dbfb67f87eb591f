# How many steps many facts need

## The problem

With 400 offices, a round of 11,481 trips took their right answers from 7.7% to 10.5%, which is about chance. It showed each chat about twelve times, in 90 steps. A round had 32 steps, or the job's batch, however many facts it had to teach.

Two designs were compared: rounds with more steps, and vouched answers as a share of every step of the main pass, which has thousands of steps anyway.

## The first study

An earlier form of `benchmarks/studies/round_steps.py` ran the product's layers, SOAP and step size in one process, and trained only the servers' block. Each office has five facts in four wordings, and one in a hundred has 150 more in two. A trip is ten chats of one office. 400 facts are then asked in a taught wording, and in one that nobody taught.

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

## The rule for steps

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
| The job's lag in any round of 256 steps, as before | Those steps are no longer spare. A round now has none: see below. |

On real nodes, with 48 offices, pythia-14m, a batch of 128 and three rounds, the export gave 178 of 192 facts after 4,635 trips. It had given 97, and 189 with a batch of 4. Prose kept 0.048 of its gain of 0.062. That is one run.

## The second study: an assistant, with anchors

SmolLM2-135M-Instruct at rank 16, in the product's int8 layers. A step's chats share their common starts, which brings a chat to 70 ms of one core. 48 offices have 312 facts, 72 of them at one office in two wordings.
**Each figure is one run,** of the facts that are right in a new wording. The arms ran on a draft of `python -m benchmarks.studies.round_steps CORPUS`, in which each factor was set by hand. The study as it is kept takes them from the product, and has had only a short trial.

### The step

Trips of ten chats in a random order, 60 chats in a step, answers of weight 3, and no anchors or main pass. Prose's loss begins at about 3.25.

| six passes, in 111 steps | right | prose's loss |
|---|---|---|
| SOAP at 3e-3, as a job would have it | 52% | 3.37 |
| At 1e-2 | **85%** | 3.83 |
| At 3e-2 | 21% | 7.13 |
| At 1e-2, with no damping; that with a momentum of 0.9 | 55%; 78% | 4.92; 5.29 |
| At 1e-2, with all offices' chats mixed | 92%, and 73% after four passes, for 28% | 3.97 |
| Adam at 3e-3; Muon at 1e-2 | 24%; 32% | 3.78; 9.33 |

Tiles four times as long had 16% after four passes, for 14%, and were not run on.

| five passes, in 92 steps, at 1e-2 | right |
|---|---|
| Four times the damping | 55% |
| That with a momentum of 0.9, as in the next four rows | 44% |
| A's rate halved, and B's doubled | 47% |
| Every fourth layer alone, at twice the rate | 40% |
| 150 chats in a step, so 37 steps | 14% |
| Trips of four chats | 71% |
| **Twice the damping, and trips of five in which each answer stands once** | **93%** |
| That with a lag of 2, the passes' prediction and the shortened step | 12% |

**What counts is how many steps reach a fact.** A trip of ten has each of an office's five facts twice, in half as many steps. Offices cannot mix their chats, but half-full trips gain as much.

### Anchors

The same, with each answer once in a trip, after a main pass that left prose at 2.93. Each step has one anchor of 512 tokens. Its weight is given against the product's, where anchors weigh as many trips as the lesson has. In `many-answers` an answer's token weighs about 2.4, by arithmetic.

| an answer's weight | rate | damping | anchors' weight | right | prose's loss |
|---|---|---|---|---|---|
| 2.4 | 8e-3 | 1 | 1 | 24% | 3.01 |
| | | 1 | 1/4 | 70% | 3.04 |
| | | 1 | 0.15 for half of the round, and 1 in its last fifth | 64% | 3.01 |
| | | 3 | The same | 76% | 2.97 |
| | | **3** | **0.14, and then 0.38** | **88%** | **2.99** |
| 8 | 1e-2 | 1 | 1; 1/4 | 89%; 92% | 3.01; 3.04 |
| | | 1 | The fourth power of the round's progress | 31% | 3.00 |

A few heavy anchors are noisy, and SOAP divides by that noise. With none at first, the loss on answers was higher at half time than at the start, so they keep an eighth.

pythia-14m, in 317 steps of six such trips and with no main pass, shows the same. With no anchors it had 90% at 1.5e-3 and at 3e-3, and 71% at 8e-3. With answers of weight 6 and anchors of 1, 1/4 and 1/16 it had 35, 82 and 89%, and prose lost 0.02, 0.06 and 0.10.
With answers of weight 2.4, the chosen anchors gave it 53% at either damping, and those that end at 1 gave 40 and 43%. At a third of the rate, as its few tokens would have had, an arm with 87% fell to 30%.

### 400 offices

Trips of five, 80 chats in a step, a rate of 8e-3, after the same main pass and **with no anchors,** which would have nearly doubled the run. The small offices had six passes, and the four large ones nine. 650 facts were asked.

| steps | passes | right | of the large offices' facts |
|---|---|---|---|
| 277 | 2.4 | 10% | 4% |
| 462 | 4.0 | 37% | 15% |
| 554 | 4.8 | 71% | 26% |
| 646 | 5.6 | 93% | 68% |
| 738 | 6.4 | **99%** | 94% |

Plain LoRA with AdamW needed twelve passes and 1,728 steps for that. Prose's loss rose to 6.9, so anchors cannot be left out.

## The rule for lessons and rates

| part | before | now |
|---|---|---|
| A small office's lesson | 32 full trips: twelve passes, in a random order | 32 trips that have each answer once: eight passes |
| A large office's | One pass, then two, then four, in rounds that could undo the others | Eight at once, if most of a kind is wrong |
| The rate, while most of all answers are wrong | The job's, and less for few tokens | Times the root of the batch, as far as the weights' size bears: 7.5e-3 on SmolLM2. A model with small weights, such as phi-1_5, keeps the job's rate, and only loses the shortening |
| The damping then | That of the rate | Times that root again |
| Prose's anchors then | As heavy as the lesson, or up to three times | Divided by the batch, up to 8, for the first half, and by the root of that at the end |
| A lag | In a round with steps to spare | Never |

A round with a batch of one has no haste, and neither has one that could undo more answers than it has to teach.

## On real nodes

The facts of `many-answers`, on one server with `train.batch = 128`. Exports were asked in stock `transformers`, in the new wording. One run each.

| | rounds | offices with every fact right | the office with 155 facts | all facts | prose's loss: at the start, after the main pass, at the end |
|---|---|---|---|---|---|
| pythia-14m, 48 offices | 2, the second of two offices | 46 | 62% | 85% | 4.31, 3.99, 4.07 |
| SmolLM2-135M-Instruct, 16 offices | 1. A second, of the large office alone, was not waited for | 14, and one more with four of five | 59% | 72% | 3.271, 3.234, 3.248, on other opinions |

The large office has two fifths and two thirds of these jobs' facts, where at full size four such have a quarter.

## What it costs, and what is left

- **Prose pays.** A hasty round cost a fifth to two fifths of prose's gain, in these short jobs. Anchors that end at their whole weight cost a third less, and 12 points of the facts.
- A large office whose labels are mostly wrong sends eight passes, where one or two might have taught their rule.
- If the tier loses its anchors' targets in the first half of a hasty round, the new ones hold prose where it then is.
- **No model above 135M was tried, nor any rank above 16.** How high a rate large weights bear is from SmolLM2-135M alone.
- Facts in two wordings are learnt last, and need a second round. Lessons of only the wrong chats, and several short rounds, were not compared on the assistant.
