# Making deep cuts learn

## The problem

The main job needs the offices to run most layers. With half of them there, `crowd` kept 95.1% of the pooled gain, and the target is 97%.
We blamed the fixed A. That was wrong for `crowd`, and far more right than we knew for a long job.

Unless it says otherwise, a figure is a gain in nats from `benchmarks/studies/learning_rule.py`, at one seed, which was tuned on. The variants were a few lines around it, and were not kept.

## A scale model of the long job

The main job has rank 16 in a width of 2,048, and 70 tokens for each weight of its adapter. `crowd` has rank 64 in 128, and under one. So we made a model that is short of rank too:
pythia-14m at rank 2, five of six layers at the offices, 0.9M tokens in 218 versions, 2 to 4 versions late. Pooled training gains 0.1605.

| | gain | of the pooled |
|---|---|---|
| B alone, as released | 0.1330 | 83% |
| B alone at twice the rank | 0.1655 | 103% |
| A too, above the first layer, every 4th merge, by B's rule | 0.1536 | 96% |
| Every 8th, with half the step and more damping, and only neurons evened | 0.1498 | 93% |
| Every 8th, levelled, with 1.6 times the step and less damping, and the servers at 1.4 times the rate | 0.1582 | 98.6% |
| **As built:** the same, with the servers at their usual rate | 0.1571 | 97.9% |
| As built, but with every matrix evened | 0.1534 | 95.6% |

**Twice the rank did best, and was not built.** It has the same upload as A, but doubles every merge's news and every copy that an office holds, and memory is what bounds the cut.
A rank is also worth far more at 2 than at 16. It is the next thing to try on phi-1_5. An A that is drawn afresh, or fitted to public text, was not tried.

**A's steps must not be too few.** In 875 versions of a quarter of the batch, at a higher rate, pooled training gained 0.1904 and this rule 0.174, or 92%, with A's same 27 steps. Halving the shared block's rate changed that by 0.0005.
The main job has about 600 steps of A. No job of that length has been scored.

A's entries shrink with the root of its width, so its rate does too. On phi-1_5 it comes to the pooled rate.

## phi-1_5

Real weights, 102,000 tokens in 100 versions, a rate of 2e-3, 2 to 4 versions late, 20 of 24 layers at the offices.

| | gain | of one layer's |
|---|---|---|
| One layer | 0.3464 | |
| As released | 0.3232 | 93.3% |
| Only neurons evened, and twice B's step at the same damping | 0.3364 | 97.1% |
| Only neurons evened, and A every 12th merge | 0.3371 | 97.3% |

Each of the last two has two changes, and there was no run with the evening alone. The last is the long job's rule in miniature: A had far less text than hides a word. A job this short gets the second row.

## `crowd`

Its recipe, 3 to 7 versions late. Pooled training gains 0.2833, so 97% is 0.2748.

| each by itself | gain |
|---|---|
| As released | 0.2717 |
| A above the first layer, at every merge; every 4th; in the first layer too | 0.2731; 0.2727; 0.2745 |
| No evening | 0.2745 |
| Only the MLP's neurons evened | 0.2741 |
| Those, and the attention's inputs: evened; evened with Q, K and V apart; clipped | 0.2723; 0.2724; 0.2734 |
| Evened to the median row | 0.2698 |
| Offices get the weights plus twice their recent change | 0.2722 |
| The servers at 1.5 times the rate; at 1.4 with less damping | 0.2730; 0.2718 |
| An A with orthogonal rows | 0.2730 |
| Orthogonal rows, the prediction, the servers at 1.4 and shorter steep steps, all together | 0.2745 |

Momentum on the merges' changes lost 0.004, and so did a longer step with less damping.

Evening only the neurons was committed, and `crowd` itself then gained 0.3228 at seed 1, on 3 cores and 3.8 versions late. That is 96.7% of the earlier pooled run's 0.3339, where it had 0.3191.
**We took it back** ("Even every matrix of a contribution again"), since it shows words. So `crowd` runs the released rule, and **its target is still missed.**
A does not learn there: it would step seven times, and its upload made merges rarer. The last row is four mechanisms for one point, and was not built.

## The leak

`benchmarks/studies/merge_leak.py` now attacks the steps of A apart, and follows A in its attacks on B. These are shares of rare tokens in the top hundredth, with the control's in brackets,
on pythia-14m at rank 64 with three layers. Luck is about 0.15.

| evened | B's merge, and its leak | A's step, and its leak |
|---|---|---|
| Every matrix | 4,096 tokens: 1.2% (1.0) | 70,000: 1.0% (0.9) |
| Every B, and A's neurons | 4,096: 1.3% (0.9) | 33,000: **1.8%** (1.2) |
| Neurons only | 4,096: **1.6%** (1.0) | 70,000: 1.1% (0.9) |
| Neurons, and the rest clipped | 4,096: **1.7%** (1.1) | 70,000: 0.9% (1.1) |
| Neurons only, at rank 16 with four layers | 1,024: 1.2% (0.9) | 43,000: 0.8% (1.2) |
| Neurons only, in thrice the text: **as built for long jobs** | 12,288: 1.0% (1.2) | 74,000: 1.1% (1.2) |

We first read 1.5% for the third row as luck, and a longer run said otherwise. The best attack was each time on the attention's inputs.

One token's trace in a step of A, over the others' noise, is about (inputs / tokens) × √(rank × layers). So A waits for 12 times the inputs times that root. The constant is from the table.
The rest is arithmetic: no attack was run on phi-1_5, where a step has 1.6M tokens. The first layer's A never learns, since its gradient is a sum of embedding rows, and that may not leave an office.
