# Feedback: DPO and KTO across the split

**The problem.** Once an assistant is in use, people rate and correct it. `rejected` and `label: false` were dropped, and `chosen` was learnt as a fixed answer.

**The design.** The gradient of either loss is each answer's cross-entropy gradient times one signed number. So the office sends its usual tensor 3 and that number. The refresh, the drafts and every check of screening then work as they are, and only the number needs a new bound. The number is as old as the trip, which K bounds.

## The reference

| option | why not, or why |
|---|---|
| Score all feedback on the starting model before training | A late office, a reread and a lost disk each need it again, and nothing could train meanwhile. |
| The starting server block on today's tensor 1 | It saves an upload, but is not the starting model, so the offices' layers could drift for free. |
| The server computes the loss, from the row that tensor 3 implies | It would be exact and never stale, but the loss is to stay at the office. |
| **A second tensor 1 in the same trip** | It keeps no state, so every fault path is that of a plain trip. |

On SmolLM2-135M-Instruct the reference pass took 4.2 s of CPU for 27 trips whose own passes took 16.4 s. A later epoch computes it again. A cache at the office would save that, and is not built.

**A draft cannot give the number.** At the start every reward should be 0. Over 30 pairs:

| tensor 2 | an answer's error in nats: mean, deviation | a pair's margin: deviation |
|---|---|---|
| The draft, at 2 bits | -4.8, 3.3 | 4.0 |
| **8 bits, beside the draft** | 0.0, 0.4 | 0.5 |

At β = 0.1 what is left moves a weight by 2%. Tensor 3 is still made from the draft.

## In the snapshot

A rated answer's tokens have no ordinary loss, and carry their sign in other bits. So held-out loss, the count of right answers, rounds and `evaluate` all take them for text that is only read, with no rule of their own. The one place that needed a rule was the split, which took each short rated answer for a fact that must not be held out. Before that was seen, a job held out no feedback at all.

To leave an answer out takes only a doubt, but to move the model away from it takes more. So `liked: false`, `approved: false`, `flagged` and a score of -0.5 still only leave it out.

## Bad ratings alone ruined the model

150 ratings of one bad answer, pythia-14m, three epochs. The optimizer scales up a gradient that fades, and the cheapest way to avoid an English sentence is to stop writing English. One run each; changes are in nats.

| | the bad answer | three sound answers | loss on a sentence of prose |
|---|---|---|---|
| KTO | -156 | -37 to -76 | +2.56 |
| No weight once the margin passes 2/β | -120 | -16 to -51 | +1.54 |
| Plus the divergence from the start on its tokens, at 0.25 | -28 | -4 to -9 | +0.99 |
| **The same at 1** | -21 | -3 to -7 | +0.58 |

For scale, a like job of good ratings alone cost that sentence 1.21. The server has the starting outputs anyway, and tells a lone bad answer by its weight, which nothing cancels. So this needed no message. It is not in the published KTO, and neither is a reference point of 0, which spares a pass on mismatched answers.

## Against TRL

`python -m benchmarks feedback`. The feedback is made up: 400 pairs on real sentences, with four kinds of fault and a tenth of the labels flipped. KTO has the same answers as 800 single ratings. TRL 1.21 has the pooled rows, rank 16, a batch of 8 and a rate of 5e-4, which was not tuned. splitlap has its defaults, eight uneven offices and shaped links. Stock `transformers` then scores 300 new pairs.

| | seed | accuracy | bad answers less likely | good, nats | bad, nats | gain on prose |
|---|---|---|---|---|---|---|
| TRL's DPO | 1 to 3 | 99.0 to 99.7% | 100% | -8 to -28 | -29 to -55 | -0.07 to -0.12 |
| DPO, before any feedback was held out | 1 | 100% | 96.7% | +3 | -16 | -0.09 |
| DPO | 2 | 100% | 93.7% | +6 | -14 | -0.12 |
| DPO | 3 | 99.7% | 99.0% | +1 | -23 | -0.22 |
| TRL's KTO | 1 to 3 | 100% | 95.0 to 96.7% | +16 to +17 | -48 to -54 | -0.25 to -0.38 |
| KTO, before lone bad answers were held | 1 | 100% | 99.3% | +18 | -65 | -0.34 |
| KTO | 1 | 100% | 87.7% | +12 | -30 | -0.05 |
| KTO | 2 | 100% | 87.3% | +13 | -29 | -0.06 |
| KTO | 3 | 100% | 86.7% | +13 | -29 | -0.05 |
| Both kinds, among prose | 1 | 100% | 86.3% | +9 | -15 | +0.122 |
| That prose alone | 1 | 60.3% | 51.7% | 0 | 0 | +0.114 |

**The task is too easy to tell the two apart by accuracy.** A job of prose alone gets 60%. Feedback alone harms prose, by DPO as much as in TRL in two seeds, and about twice as much in the third. Holding lone bad answers spares most of KTO's harm and costs no accuracy, but fewer bad answers fall than in TRL. TRL's DPO lowers the good answers too, which may be its untuned rate. No other skill of the model was measured.

## A harder task, and holding every rated answer

Two thirds of the pairs now rank 400 steps, of which each is seen about once. TRL runs in bf16, its default. On this task **DPO alone cost prose 0.50 nats**, ten times TRL's: the job takes 128 steps at 3e-3, and TRL 50 at 5e-4.

Each option ran once in one process, with no links, and was scored on 150 pairs:

| what is held to the starting model | accuracy | bad answers less likely | gain on prose |
|---|---|---|---|
| Lone bad answers, as before | 90.7% | 75% | -0.38 |
| The questions too | 92.0% | 89% | -0.23 |
| **Every rated answer** | 92.0% | 82% | -0.003 |

I had expected the questions to matter most, since they are the prose. The chosen rule also deletes the test for a lone answer. Then `python -m benchmarks feedback`:

| | seeds | accuracy | bad answers less likely | gain on prose |
|---|---|---|---|---|
| TRL's DPO | 1 to 3 | 92.7, 92.3, 89.7% | 100% | -0.04 to -0.06 |
| DPO before | 1 | 94.7% | 96% | -0.50 |
| DPO | 1, 2 | 94.7, 91.7% | 83, 85% | -0.006, -0.012 |
| TRL's KTO | 1 to 3 | 91.7, 92.0, 91.0% | 87 to 90% | -0.10 to -0.12 |
| KTO | 1 | 95.0% | 84% | -0.011 |
| Both kinds, among prose | 1 | 94.0% | 86% | +0.073 |
| That prose alone | 1 | 58.7% | 25% | +0.114 |

Two faults were left. Beside feedback, prose kept only 64% of its gain, and 72% in a second run. And on pythia-14m, 200 rows of feedback alone cost prose 0.31 nats, which no check showed.

## A few rated tokens took a whole step

The mixed job has about 610 trips, of which 39 are prose. A trip of feedback has about 12 tokens with a loss, so seven batches in ten have about 60, and the rest over 500. A step divides its sum by its tokens.
Each option ran once in one process, with the product's layers, optimizers and step lengths, no codec, and 150 pairs to score. That script was not kept.

| SmolLM2-135M-Instruct, each change by itself | gain on prose | accuracy | the gradient's length: feedback alone, with prose |
|---|---|---|---|
| The prose alone, as its own job | +0.110 | 63% | |
| The mixed job | +0.096 | 94% | 0.82, 0.25 |
| Its feedback's gradients set to 0 | +0.159 | 49% | 0.04, 0.27 |
| **Wrong guess:** no hold to the starting model | +0.101 | 91% | 0.88, 0.33 |
| The offices' layer frozen | +0.089 | 94% | |
| A third of the rate | +0.039 | 91% | |
| Every sum divided by the job's mean tokens | +0.162 | 92% | 0.24, 0.77 |
| **A trip of feedback counts as a whole micro-batch** | +0.163 | 92% | 0.02, 0.06 |

**The cause was SOAP's variances.** The batches with no prose had over three times the length, and were most of the steps. So they filled the variances, by which the steps of prose were divided too. The hold cost nothing.
The loss was also larger than it had looked. The mixed job has a higher rate and holds less prose out, so its prose can gain 0.16, and not 0.11.

Dividing by the job's mean does as well, but would change every job of chats, [which it harms](steps-of-few-tokens.md). Counting the trip as whole touches only steps that have feedback.

The same count mends the second fault. A step on few tokens is shortened only once the job has had a fuller batch, since chats alone must be learnt by heart in few steps. Feedback alone never had one, so 36 tokens took the step of 1,500. Now it is its own fullest batch.

| pythia-14m, DPO alone unless it says | gain on prose | accuracy |
|---|---|---|
| As it was | -0.28 | 91% |
| A whole micro-batch in the divisor only | -0.20 | 90% |
| And shorter steps of the server block | -0.11 | 93% |
| **And shorter merges** | -0.04 | 93% |
| KTO, as it was; now | -0.30; -0.05 | 88%; 90% |
| Among prose, as it was; now | +0.005; +0.10 | 90%; 89% |
| That prose alone | +0.077 | |

Holding the questions too halved the harm, at either of two rates. It was not taken: beside prose it would hold the very text that is being learnt. SmolLM2's weights are large, so its steps stay whole. phi-1_5's are as small as Pythia's, and feedback has not been run on it.

On real nodes, with three offices and 400 pairs, pythia-14m's prose lost **0.77 nats before and 0.13 now**, one run each. That job derives rank 64, where the runs above had 16, since the rule for the rank counts a trip's padding as text. 0.13 is still a cost, and is near the line at which the check below withholds a model.

The count travels with a step's sums, so it is left out in a job that release 0.4.0 began. Adam and SGD keep the plain mean, since neither was scored.

## Checking feedback alone

A rate that somebody sets can still ruin the model, and the job has no held-out loss. An office with no held-out text already scores one taught micro-batch, and most offices finding it 0.15 nats worse withholds the model. Feedback had no text to give that check.

| pythia-14m: gain on | unseen opinions | the questions | **the rehearsal's answers, read as prose** |
|---|---|---|---|
| DPO, as it was | -0.28 | +0.26 | -0.37 |
| DPO, with the divisor only | -0.20 | +0.25 | -0.24 |
| DPO now | -0.04 | +0.16 | -0.05 |
| KTO, as it was | -0.30 | +0.27 | -0.43 |
| KTO now | -0.05 | +0.13 | -0.07 |

The plan had been to score the questions, but they got likelier while prose was ruined. Better answers are no measure either, since sound DPO may lower them. The public text follows the harm, and would have withheld all three harmed models.
An assistant rehearses those answers as chats, so there the check may flatter. It shows only what 500 tokens of English can, and not the loss of one skill.

## Three seeds

`python -m benchmarks feedback` at 18d65c75. The rows are unchanged, so the figures of TRL are those above. The instructions are those of `splitlap evaluate`.

| seeds 1, 2 and 3 | accuracy, % | bad answers less likely, % | gain on prose | instructions followed, of 168 |
|---|---|---|---|---|
| The starting model | | | | 127 |
| TRL's DPO | 92.7, 92.3, 89.7 | 100 | -0.06, -0.05, -0.04 | |
| DPO | 92.7, 92.3, 95.0 | 81, 78, 88 | -0.005, -0.009, -0.012 | 123, 126, 130 |
| TRL's KTO | 91.7, 92.0, 91.0 | 87 to 90 | -0.10, -0.10, -0.12 | |
| KTO | 93.7, 93.0, 93.7 | 81, 82, 82 | -0.008, -0.014, -0.008 | 125, 120, 125 |
| Both kinds, among prose | 94.0, 93.7, 93.3 | 86, 82, 85 | +0.141, +0.163, +0.157 | 127, 128, 124 |
| That prose alone | 46.7, 54.7, 59.7 | 11, 19, 26 | +0.107, +0.108, +0.113 | 133, 127, 129 |

Accuracy is at least TRL's at every seed, and fewer bad answers fall. Prose keeps 132 to 151% of its gain. Feedback does not help it: the mixed job has a higher rate, and holds less prose out.
KTO follows two to seven fewer instructions at each seed, which may be a small real cost. TRL's models were not asked.
Ten of these twelve runs passed their audit. The checkpoints of the first seed's DPO and mixed runs were deleted before theirs, so *saved* and *complete* could not be shown there.

## Unequal labels

Does a reference point of 0 cost anything if few ratings are bad? Four fifths of that task's bad ratings were dropped, which left 400 good ones and 73 bad. TRL trained on them with each loss, in float32 and with equal weights, once. 150 pairs were scored.

| TRL's `loss_type` | accuracy | bad answers less likely | good, nats | bad, nats | gain on prose |
|---|---|---|---|---|---|
| `kto` | 80.7% | 11% | +20 | +13 | -0.47 |
| `apo_zero_unpaired`, which is ours | 82.7% | 12% | +20 | +13 | -0.44 |

The two do not differ by more than one run can show. **Under both, most new bad answers became likelier.** TRL advises weighing the rarer label up, which splitlap does not do. Its own training, with the hold to the starting model, was not run on these rows, and nor were labels that are mostly bad.

## What is left of feedback's cost to prose

The known issue asked for a hold to the model as prose has made it. Beside prose, nothing is left for that to win: see the three seeds above. What remains is feedback alone on a model with small weights.

The guess was the rank. On real nodes, with pythia-14m, three offices and 400 pairs, one run each:

| | gain on prose | accuracy, of 100 new pairs |
|---|---|---|
| Rank 64, as derived | -0.101 | 87% |
| Rank 16 | -0.056 | 91% |

So the rank is half of it. **It was not changed.** An office's profile cannot tell feedback from short chats, and to count only their tokens would also cut the rank of a job of many facts. The profile needs a count of its rated micro-batches.
