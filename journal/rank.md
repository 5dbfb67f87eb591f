# Rank comes first

## The problem

The main job gave a billion tokens to an adapter of 14M weights: 70 tokens for each. A study on small Pythias had found that four times the rank reaches the same gain in an eighth of the tokens.
Meanwhile [the merge's cover](merge-cover.md) had taken most of what deep cuts gained. The rank of a wide model was fixed at 16, deep cuts were the default only for long jobs of prose on base models, and the lag had a rule of its own.

## Does it hold?

A scale model has the main job's 70 tokens a weight. The full ones did not fit: pythia-70m at rank 8 over 30M tokens takes 7 core-hours, and SmolLM2-135M at rank 1 over 21M takes 19. **These three stand in, and no Llama was run at that ratio.**
Each figure is one seed, and each run has its own batch, rate and decay. Shares are interpolated by the logarithm of the tokens.

| the old recipe | its gain | share of its tokens at 4 times the rank | at 8 times |
|---|---|---|---|
| pythia-70m, rank 1, 3.44M tokens | 0.574 | 0.125 | 0.076 |
| pythia-14m, rank 4, 3.44M | 0.630 | 0.14 | 0.087 |
| pythia-14m, rank 16, 13.8M | 0.874 | 0.17 | That is its whole width |

On phi-1_5's real weights, [the earlier 48 versions](recipe-on-phi.md) with the usual lag gained 0.505 at rank 64, where rank 16 had gained 0.458. That is only 0.2M tokens, so it shows that a high rank does no harm there, and no more.

## One measure

With W weights, T tokens teach about what 1 / (1/T + 1/(8 W)) would with no limit. Eight pairs of the earlier study's runs gave 6 to 14 for that 8. It predicts 0.13 for the first column above, and 0.115 for the second, so it undervalues a high rank.
A law in the roots fitted better, but would have doubled the rank of jobs so short that nothing has been scored.

A job's *worth* is its pace times that share. A deadline enters through the tokens, which then depend on the pace. Each rank gets its best cuts, and the pair that is worth most wins (`rank.py`, `cuts.py`).

- A trip's time grows by 4 times the rank over the width. Measured, rank 64 took 1.02 to 1.06 of rank 16's time, and rank 128 took 1.19 of rank 64's, so the last step is underpriced, as its gain is undervalued.
- A narrow model's price is 0.11 in place of 4, which gives pythia-14m the thresholds that its table had.
- We first stopped at 64, since the law put 128 level with it. The second column changed that. Nothing higher was run, and 256 would not fit a server of 32 GiB.
- It replaced the table of ranks, the tests for prose, for an assistant and for a length, and the lag's bonus for depth.

## Rank or depth

Paces are `plan`'s model of 400 offices and sixteen unequal servers (`benchmarks.studies.cut_pace`), one run each. The last column is arithmetic by the law, before the lag's cost.

| | layers | trips/s | tokens to the old gain | how many times sooner |
|---|---|---|---|---|
| Rank 16, no lag | 1 | 7.8 | 1 | 1 |
| Rank 16, deep cuts, a lag of 3 | 4 to 10 | 14.9 | 1.1 | 1.7 |
| Rank 8, likewise | 4 to 13 | 18.0 | never | |
| Rank 64, a lag of 3 | 2 | 12.8 | 0.13 | 12 |
| **Rank 128** | 2 | 10.8, by its trip's time | 0.115 | 12 |

The first row also had [the fault in the room for graphs](larger-adapter.md), which offices with only prose would not have met. Sixteen real servers made 11 trips a second at rank 128, between their regroupings, and the release 10.7 on the same machines with all offices present. So there the gain is all in the tokens.

So deep cuts are open to assistants now, but win only if the job sets a low rank. For three shapes from 1B to 8B weights, two speeds of server and 3M to 1B tokens, the derived cut was always 2.
That also ends [a late office's wrong cut](bugs/first-consent-sized-the-job.md): a job that grows ends with the rank and the cut that it would have begun with.

**All of the text at three times the old pace is out of reach by the cut.** The cover allows 1.9 times at rank 16, and 2.3 at rank 8, and both give a worse model than rank 128 has after a night.
Freezing the lower layers needs no cover, and was not built: on pythia-70m the earlier study's frozen half took about twice the tokens for twice the pace. The arithmetic, from the real machines' timings:

- Three times the pace leaves servers 7 layers. An office runs the other 17 forward in about a second, so the largest, with 5.8% of the text, allows 17 trips a second where 32 are needed. One cut for all peaks near 1.5 times.
- So the large offices would need cuts below the frozen layers, and would have no weights that learn.
- In a night, 7 layers over three times the text are worth 204M tokens by the law above, and all 22 layers over a third of it 192M, before any charge for the missing layers. That is no better a model.

**A fixed A at twice the rank beats `learns_a`.** At three of six layers, rank 16 gained 0.644, 0.670 with A, and rank 32 0.706 without, though its merges were twice as rare. So A learns only where the rank is set or at its highest.

## The lag

| the model's trips/s, at rank 64 | bound 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| 400 offices, before the room for graphs was mended | 6.0 | 5.9 | 8.6 | 8.6 |
| 100 offices, with room | 6.5 | 8.3 | 11.0 | 11.3 |

A job of one night derived a bound of 1, which unequal servers hardly gain from. A long job now gets 3 at any rate. The mean is far lower: 0.89 on sixteen real servers.

A step was shortened so that its rate times that mean stays under a cap. **On small models the cap is nearly all of the lag's cost:**

| gain, at a mean lag of 0.86 | no lag | lag, no cap | lag and cap |
|---|---|---|---|
| pythia-14m, rank 16, 0.86M tokens | 0.683 | 0.675 | 0.629 |
| pythia-14m, rank 64, 1.72M | 0.847 | 0.839 | 0.830 |
| pythia-70m, rank 4, 0.43M | 0.575 | 0.569 | 0.516 |

The lag itself costs a tenth more tokens, and with the cap up to twice as many. At 8 times the rank, with the lag and the cap, the two scale models needed 0.11 and 0.11 of the old tokens. These runs have 150 to 330 versions, of which 19 warm up; a night has about 3,000.

So we meant to loosen the cap. phi-1_5 said the opposite. Mean training losses of each four versions, on the same rows:

| rank | rate times mean lag | |
|---|---|---|
| 64 | 1.03e-3 | 3.50 3.32 3.29 3.20 3.14 3.17 3.10 3.11 3.04 3.04 2.99 3.02 |
| 64 | 2.06e-3 | 3.48 3.24 3.26 3.34 3.27 |
| 128 | 1.24e-3, the cap as it was | 3.47 3.25 3.24 3.20 3.21 |
| 128 | 0.63e-3, the cap as it is | 3.50 3.33 3.31 3.21 3.14 3.17 3.10 |

The second was 0.26 above the first at version 14, and never caught up, and the third drew away from version 16. Both were stopped, and so was the fourth, which followed the first for its 28 versions. The cap then fell with the root of the rank above 32, as the rate does: 0.88e-3 at rank 64, and 0.63e-3 at 128.
The scale models ran before that, at ranks that it does not touch, but for 64.

**That cap has since gone.** A night's job stepped at 0.4 of its rate under it, which [would have doubled its tokens](deferred-steps.md). Part of each step is deferred instead.

| share of the old recipe's tokens, at 8 times its rank and a mean lag of 0.86 | under the cap | deferred |
|---|---|---|
| pythia-70m, rank 1 to 8: 0.574 | 0.22, between 0.526 at 0.43M and 0.586 at 0.86M | 0.10, between 0.551 at 0.26M and 0.592 at 0.43M |
| pythia-14m, rank 16 to the true 128: 0.874 | 0.21, from 0.809 at 1.51M, by the slope on the right | **0.14**, between 0.849 at 1.51M and 0.894 at 2.34M |

**So the projection is 0.14 of the tokens, or 7.1 times fewer, and not the 0.11 that we had published.** Under the cap it was 0.22. A second seed at 0.14 gained 0.872.
The second row is a longer and harsher stand-in than the 0.11 had, since its rank is the model's whole width.
The full scale models take 7 and 19 core-hours an arm, and SmolLM2 ran only [for its lag](deferred-steps.md#what-each-rule-learns). A stand-in has 130 to 380 versions, and so feels the deferral more than a night's 2,600 would.

Eight offices' chats on SmolLM2-135M-Instruct (`benchmarks.harness`, with no rounds) all gave every answer at rank 16 with no lag, and at rank 128 with every pass lagging by 1, under the earlier cap. Prose gained 0.107 and 0.129.

## The cover at rank 128

It grows in proportion to the rank, and had been read only up to 64. On SmolLM2-135M at two layers, the reader got 3.3 points over its control at rank 128, and 3.5 at rank 64, against a bar of 5. On phi-1_5 at rank 128 it got 3.3 from the smallest merge, of 513 passages (38.8% against 35.5%), and 2.2 from twice that. Tokens in place were not read there.

## `uneven` is not mended

A stand-in for it had 0.5M tokens of opinions at rank 64, with the first layer frozen. Pooled training gained 0.2337.

| | gain | of that |
|---|---|---|
| A merge every 11 versions, as the cover asks | 0.2232 | 95.5% |
| Every 2 | 0.2265 | 96.9% |
| Every 11, with half or twice the step; a quarter of the damping; that with a longer step and no warm-up | 0.2230; 0.2240; 0.2219 | |
| The offices' layer does not learn at all | 0.2198 | 94.1% |
| Rank 32, and so every 6 | 0.2068 | 88% |

That layer adds only three points at best, and no setting of its step wins back the cover's 1.4. The rest is the frozen layer, a sixth of this model. A lower rank loses far more than prompt merges gain.

A second attempt took the gap apart, on other rows and at the rate that the job now derives:

| each added to the last | gain | points lost |
|---|---|---|
| Pooled | 0.2836 | |
| The first layer is frozen | 0.2785 | 1.8 |
| The second takes the shared block's rule, with a merge every 2 versions | 0.2729 | 2.0 |
| Every 10, for the cover | 0.2694 | 1.2 |

The codec costs 0.1. Giving up privacy would win little back: 0.3 with no evening or levelling, and 0.6 if A stepped at every merge.

**The rate was too low,** which costs four learning layers more than six. At 1.9e-3 the split kept 93.7% of 0.2846, and at 2.7e-3 95.0%. Three layers at 100 offices gained 0.258 for 0.255, and [two earlier sweeps](recipe.md) had found the same.
So a rank above a quarter of the width no longer lowers the rate. That touches only models under 512 wide.

**The real scenario still misses.** Overlapped, with one core a server, three seeds gained 0.349, 0.349 and 0.345, which is 95.4, 94.1 and 92.8% of their pooled runs: 94.1% on the mean, as the one seed was before. The old rate was not run at those seeds.
What stands in the way is that two of this model's six layers are frozen or slow, for anchors and for privacy. In the main job that is two of 24. In the stand-in, three layers at the offices keep only 91%, so `crowd` probably misses its bar by more than its last real run did.

## Every run

```
python -m benchmarks.studies.learning_rule LONG model.name=EleutherAI/pythia-14m model.lora_rank=RANK train.optimizer=soap \
  train.schedule=linear train.sequence_length=256 train.batch=BATCH train.learning_rate=RATE \
  --trips TRIPS --offices 100 --late 1 2 --rows 4096 --held-out 65536
```

`LONG` is the text of the `long` scenario. One layer is at the offices. A lag is `--lags 1 0 1 1 2 1 0`, and a cut of 3 has `--late 2 4`, and `--a-every 8` where A learns. Constants were changed by hand for the rows with no cap.
Batches and rates are the derived ones, except where rates are compared, and 1.5 times that for the two lowest ranks, which want more. The curve is the mean training loss of each sixth.

| model | rank | trips | batch | rate | with | curve | gain |
|---|---|---|---|---|---|---|---|
| 14m | 4 | 13437 | 29 | 0.0034 |  | 3.29 3.11 3.06 3.02 3.02 3.01 | 0.629 |
| 14m | 16 | 1679 | 11 | 0.0028 |  | 3.40 3.22 3.10 3.07 3.03 2.99 | 0.618 |
| 14m | 16 | 1679 | 11 | 0.004 |  | 3.40 3.21 3.10 3.06 3.02 2.98 | 0.629 |
| 14m | 16 | 3359 | 15 | 0.0025 |  | 3.34 3.11 3.02 2.96 2.97 2.92 | 0.683 |
| 14m | 16 | 3359 | 15 | 0.0042 |  | 3.33 3.10 3.01 2.95 2.96 2.91 | 0.698 |
| 14m | 16 | 3359 | 15 | 0.0025 | `--in-bytes` | 3.34 3.11 3.02 2.96 2.97 2.92 | 0.682 |
| 14m | 16 | 3359 | 15 | 0.0025 | cut 3, A fixed, merges every 4 | 3.39 3.14 3.06 3.00 3.01 2.96 | 0.644 |
| 14m | 16 | 3359 | 15 | 0.0025 | cut 3, A learns, merges every 4 | 3.39 3.13 3.05 2.98 2.99 2.94 | 0.670 |
| 14m | 16 | 3359 | 15 | 0.0025 | lag | 3.48 3.18 3.08 3.01 3.02 2.98 | 0.629 |
| 14m | 16 | 3359 | 15 | 0.0025 | lag, no cap | 3.44 3.15 3.05 2.97 2.98 2.93 | 0.675 |
| 14m | 16 | 3359 | 15 | 0.0025 | lag, no cap, mean out of the damping | 3.41 3.14 3.04 2.97 2.98 2.93 | 0.675 |
| 14m | 16 | 3359 | 15 | 0.0025 | lag, no cap, momentum 0.3 | 3.45 3.16 3.06 2.98 2.98 2.93 | 0.672 |
| 14m | 16 | 53750 | 58 | 0.0021 |  | 3.01 2.84 2.80 2.78 2.76 2.75 | 0.874 |
| 14m | 32 | 1015 | 8 | 0.0021 |  | 3.44 3.21 3.24 3.06 3.03 3.02 | 0.615 |
| 14m | 32 | 1679 | 11 | 0.002 |  | 3.37 3.19 3.07 3.03 2.99 2.95 | 0.669 |
| 14m | 32 | 1679 | 11 | 0.0028 |  | 3.37 3.19 3.07 3.03 2.98 2.94 | 0.677 |
| 14m | 32 | 1679 | 11 | 0.002 | lag | 3.50 3.25 3.11 3.06 3.01 2.98 | 0.642 |
| 14m | 32 | 3359 | 15 | 0.0025 | cut 3, A fixed, merges every 8 | 3.34 3.10 3.01 2.94 2.95 2.90 | 0.706 |
| 14m | 64 | 6718 | 21 | 0.0017 |  | 3.18 2.94 2.88 2.87 2.80 2.78 | 0.847 |
| 14m | 64 | 6718 | 21 | 0.0017 | lag | 3.28 2.97 2.89 2.88 2.82 2.80 | 0.830 |
| 14m | 64 | 6718 | 21 | 0.0017 | lag, no cap | 3.28 2.98 2.90 2.88 2.81 2.79 | 0.839 |
| 14m | 64 | 13437 | 29 | 0.0016 |  | 3.07 2.90 2.82 2.76 2.74 2.72 | 0.913 |
| 70m | 1 | 13437 | 29 | 0.0034 |  | 2.79 2.62 2.57 2.55 2.55 2.54 | 0.574 |
| 70m | 4 | 1679 | 11 | 0.0028 |  | 2.92 2.72 2.60 2.58 2.54 2.51 | 0.575 |
| 70m | 4 | 1679 | 11 | 0.0028 | lag | 3.05 2.83 2.68 2.64 2.60 2.57 | 0.516 |
| 70m | 4 | 1679 | 11 | 0.0028 | lag, no cap | 3.02 2.78 2.62 2.59 2.55 2.52 | 0.569 |
| 70m | 4 | 3359 | 15 | 0.0025 |  | 2.86 2.61 2.53 2.48 2.50 2.47 | 0.624 |
| 70m | 4 | 3359 | 15 | 0.0025 | lag | 2.99 2.69 2.59 2.53 2.54 2.51 | 0.578 |
| 70m | 8 | 1015 | 8 | 0.0021 |  | 2.96 2.69 2.72 2.56 2.53 2.54 | 0.573 |
| 70m | 8 | 1679 | 11 | 0.002 |  | 2.90 2.69 2.57 2.54 2.51 2.47 | 0.613 |
| 70m | 8 | 1679 | 11 | 0.0028 |  | 2.88 2.67 2.56 2.53 2.50 2.46 | 0.624 |
| 70m | 8 | 1679 | 11 | 0.002 | lag | 3.02 2.77 2.61 2.57 2.54 2.50 | 0.582 |
