# A lagging step is deferred, not shortened

[A shortened step](shortened-steps.md) has replaced this.

## The problem

A server's gradients may be a version or more old, which [keeps its lanes busy](version-waits.md). On phi-1_5 that overshot, so [the rate times the mean lag was capped](recipe-on-phi.md), and at rank 128 the cap [was halved](rank.md#the-lag).
A job of five hours then stepped at 0.4 of its rate. The headline's projection came from runs with a far milder cap, so we ran the scale models with that share. **They then needed twice the tokens that the headline had counted on.**

## The cause

In one direction of curvature λ, a step of rate η is stable while ηλ is under a bound. These are the roots of that recurrence, with SOAP's momentum of 0.6:

| the bound on ηλ | no lag | the real job's lags, a mean of 0.86 | every lag 2 | every lag 3 |
|---|---|---|---|---|
| The whole step at once | 8.1 | 1.7 | 0.7 | 0.5 |
| Under the cap | | 4.2 | 3.8 | 3.9 |
| **Part at once, and the rest over 30 steps** | | 4.1 | 2.4 | 1.3 |

So a lag of under one version costs four fifths of the room. More damping had not helped, which says that the steep direction is in no one tile of SOAP's: all tensors move the output the same way at once, each by a little.

The cap shortens the step in every direction for the sake of that one. But only the part of a step that is taken *before the gradient can answer* overshoots. If the rest follows slowly, a steep direction has settled by then, and a flat one gets all of it.
So a share of 1 / (1 + 2 × lag) is taken at once, and the rest is spread over 10 steps for each of `max_lag`. It waits in SOAP's `mean`, which a lagging job did not use, so there is no new state. With no lag the step is what it was.

## What each rule learns

Gains in nats, one seed each, at a mean lag of 0.86. "The cap" has the main job's share of 0.4 in the first two rows, and what the rule gave those jobs in the others: 0.48, or 0.17 at the large batch.

| model | rank | tokens | versions | no lag | the cap | no cap | **deferred** |
|---|---|---|---|---|---|---|---|
| pythia-14m | 128 | 1.5M | 310 | 0.859 | 0.809 | 0.850 | 0.849 |
| pythia-70m | 8 | 0.43M | 152 | 0.613 | 0.526 | | 0.592 |
| pythia-70m | 128 | 0.2M | 48 | 0.606 | 0.542 | 0.592 | 0.583 |
| SmolLM2-135M | 128 | 0.2M | 48 | 0.148 | 0.112 | | 0.134 |
| pythia-14m, at 32,768 tokens a version | 128 | 2.1M | 64 | 0.843 | 0.482 | 0.783 | 0.804 |
| phi-1_5 | 128 | 0.2M | 48 | | | | 0.536 |

**Why not just drop the cap?** It gains as much in these runs, but it swings, and nothing says how far it would in a larger model. Mean training losses of each four versions, on the same rows:

| pythia-70m, rank 128 | 9-12 | 13-16 | 17-20 | 21-24 | 25-28 |
|---|---|---|---|---|---|
| No lag | 2.78 | 2.71 | 2.66 | 2.70 | 2.60 |
| No cap | 2.91 | 2.80 | **2.80** | **2.84** | 2.70 |
| The cap | 2.99 | 2.86 | 2.81 | 2.79 | 2.69 |
| Deferred | 2.84 | 2.74 | 2.70 | 2.73 | 2.63 |

| phi-1_5 | | gain |
|---|---|---|
| Rank 128, no cap to speak of | 3.47 3.25 3.24 3.20 **3.21**, and stopped | |
| Rank 128, the cap | 3.50 3.33 3.31 3.21 3.14 3.17 3.10, and stopped | |
| Rank 64, the cap as it first was | 3.50 3.32 3.29 3.20 3.14 3.17 3.10 3.11 3.04 3.04 2.99 3.02 | 0.505 |
| **Rank 128, deferred** | 3.43 3.18 3.21 3.15 3.07 3.10 3.04 3.07 3.00 3.00 2.95 2.98 | **0.536** |

The first three are [the earlier runs](rank.md#the-lag) of the same command.

## Each change by itself

| change | run | gain before | after |
|---|---|---|---|
| No cap | pythia-70m, rank 128 | 0.542 | 0.592 |
| Then a slow momentum, as below | the same | 0.592, with its swing | 0.590, without |
| Then no longer warm-up, and no correction of that momentum's start | the same | 0.590 | 0.597 |
| Damping no longer grows with (1 + lag)², which only a batch over 4,096 tokens feels | the large batch | 0.772 | 0.804 |

The large batch's other three columns still had that damping.

## What lost

- **A momentum of 0.9, with a fifth of the newest gradient beside it,** is the same idea with a shorter wait. It gained more in short jobs: 0.597 for 0.583, 0.853 for 0.849, and 0.787 for 0.772.
  But it is slow at a lag of 0 too, and a round of answers has no lag and few steps. Making the momentum follow the lag would weigh a micro-batch by the lag of its version. Over thousands of versions the wait should not matter.
- Half of the spread, with a third of the damping, ended alike (0.850) and was 0.05 worse in mid-run.
- Taking the mean out of the damping, as with no lag, gained 0.574 with that momentum. That run also corrected the momentum's start, so it does not say which did the harm.
- 1.65 times the rate gained 0.855 for 0.849, and 0.615 for 0.592. It was not tried on phi-1_5, so wide models keep their rate.

## What it costs

- About 20 versions' worth of learning is always deferred. A checkpoint has it, but a salvage drops it with the momentum, so that it is never taken twice. That is under 1% of a night for each death, by arithmetic.
- A job of a few hundred versions feels the wait: the second row keeps 97% of its gain with no lag, and SmolLM2's 48 versions keep 91%.
- At a steady lag of 2 or 3 the bound is lower than the cap's was. With every lag 3, pythia-70m at rank 128 still fell steadily, and gained 0.519. Under the cap it gained 0.314, and with neither it swung back to its first loss and ended at 0.500. Sixteen real servers have a mean of 0.9.
- **phi-1_5 ran only at 4,096 tokens a version,** a tenth of a night's batch, and for 48 versions of its 2,600.

## The runs

They are `benchmarks.studies.learning_rule`, as in [rank.md](rank.md#every-run), with int16 layers, or int8 for the two larger models, which read the opinions. Other rules were patched in by hand.
The batches and rates of the first table's rows were 19 at 1.2e-3, 11 at 2e-3, 16 at 1.5e-3 twice, 128 at 2.5e-3, and [phi-1_5's command](recipe-on-phi.md#method) at 1.44e-3.
One of rank.md's rows, run again, gained 0.620 for its 0.618, and the second row's "no lag" is from there.
