# The rule for the shared client block

## The problem

The release averaged the offices' Adam steps. A mean of many such steps is far shorter than one step on
their pooled gradient, so 400 offices gained 0.473 nats on a small random model, where pooled training
gains 0.737, or 0.449 with the client layer frozen. Offices now send sums of gradients, and the servers
step the block. Those sums arrive several versions late, and no refresh can mend them.

Unless a table says otherwise, figures are gains in nats from `benchmarks/studies/learning_rule.py`: one
process, one seed, the legal corpus, 128 tokens a trip, exact tensors, and a head of 8,192 rows. They were
tuned on, so the `crowd` scenario is the test. Seeds differ by about 0.003. The small variants that lost, and the
attack on pretrained models, were run from scripts that were not kept.

## How age should shorten the step

**A share of the rate** that falls with age, (1 + age)^-0.7, came first (commit "Add SOAP, the shared
block's rule and keys that may be derived"). On pythia-14m twice that step was worse, and on phi-1_5 a
block with A fixed wants two or three times the rate. No one share suits both.

A late step overshoots only where the loss curves sharply, and SOAP already knows those directions: the
curvature is about the gradient's variance v. **Damping** divides by √v + k·v in place of √v, with k in
proportion to the rate, the batch's tokens and the age. Flat directions keep a long step.

| contributions 1 to 8 versions late | pooled | a share of the rate | damping |
|---|---|---|---|
| pythia-14m, 3 of 6 layers, rank 32, 0.5M tokens | 0.259 | 0.250; doubled 0.242 | 0.253 |
| the same with the servers frozen | 0.191 | 0.155; halved 0.143, doubled 0.130 | 0.167 |
| SmolLM2-135M, 15 of 30 layers, rank 16, 98,000 tokens | 0.156 | 0.134; at the whole rate 0.146 | 0.151 |

With about the final constants, phi-1_5 with 12 client layers, 1 to 4 versions late, gained 0.415 against pooled
training's 0.420 (41,000 tokens).

The same damping helps the server block, which is never late: see `recipe.md`.

### Its constant

We first guessed one constant for all ranks, 25 × (1 + age). The first `crowd` run showed that it was
wrong: lockstep gained 0.273 and overlap 0.295, although lockstep's gradients are fresher. At rank 64 the
block was overshooting.

| pythia-14m, rank 64, a merge every 3 versions; pooled 0.280 | 25 | 60 or 75 | 120 or 150 | 300 |
|---|---|---|---|---|
| never late | 0.253 | 0.270 | 0.276 | 0.277 |
| 4 to 8 versions late | 0.254 | 0.268 | 0.270 | |

At rank 32 with frozen servers 25 to 40 was best, and on SmolLM2 at rank 16, 25 beat 150. So it is 1.5 × rank ×
(2 + age). The step is 2.5 rates at rank 16, and falls with the root of the rank.

### The step at a high rank

That root came from pythia-14m alone, where rank 64 is half of the width. A job of 400 offices on a thin Llama of width 512, pretrained on only a million tokens and with three of its four layers at the offices,
then kept 73% of the pooled gain. We first blamed the fixed A. But a longer step of B did as much as letting A learn:

| that Llama at rank 64, 1M tokens, 3 to 6 versions late; pooled 0.340 | gain |
|---|---|
| The rule as it was; never late | 0.266; 0.281 |
| A learns too | 0.321 |
| A fifth of the damping | 0.281 |
| Three times the step in every direction; and a fifth of the damping | 0.323; 0.336 |

Such a model is far from any optimum, so we tried pretrained ones before believing it. These runs had the order of damping that lost (see "Levelling undoes the damping").

| rank 64, half of the layers or more at the offices | pooled | as it was | **twice the step in flat directions** | and a quarter of the damping |
|---|---|---|---|---|
| That Llama | 0.340 | 0.263 | 0.293 | 0.314 |
| SmolLM2-135M, 115,000 tokens | | 0.158 | 0.161 | 0.161 |
| pythia-70m, 393,000 tokens | 0.218 | 0.212 | 0.214 | 0.197 |

We had already written the last column into the rule when pythia-70m's figure came. So damping still grows with the rank, and the step now falls only once the rank passes an eighth of the width.
That leaves pythia-14m and every job of rank 16 as they were. With the order of damping that we kept, it took the Llama from 78% of the pooled gain to 85%, and SmolLM2-135M from 97.1% of 0.163 to 98.7%.
pythia-70m stayed at 96%. The job of 400 offices, run under faults and with a tenth of its text withdrawn, went from 68% to 76%. A model that is far from its optimum still wants a longer step than is safe for the others. phi-1_5 has not been run at rank 64 with a deep cut.

### With no decay

A job that the release began keeps Adam and a constant rate, and it ended worse than on the release: a held-out loss of 4.061
against 4.048, from 4.222 (pythia-14m, 4 offices, real nodes). Nothing took the long step's noise out again.

| Adam at a constant 5e-4, rank 16, pythia-14m | pooled | a step of 0.5 rates | 1 | 2.5 |
|---|---|---|---|---|
| one client layer, 131,000 tokens | 0.138 | 0.146 | 0.140 | 0.129 |
| three, 0.5M tokens | 0.211 | 0.209 | 0.208 | 0.194 |

So under a constant schedule the step is a fifth as long, and that job ends at 4.040 and 4.043. A deep cut of phi-1_5 was not tried this way.

### What lost

All with frozen servers at rank 32, where plain damping gave 0.165 to 0.168.

| design | gain |
|---|---|
| Subtracting the curvature times the recent steps (a Smith predictor) | 0.164 |
| A harder knee between the two regimes | 0.165 |
| Damping relative to the tensor's mean variance | 0.164 |
| Tiles of 512 | 0.167 |
| No clipping | 0.159, against 0.160 at that time |
| New bases every 40 steps; every 10; every 3 | 0.160; 0.168; 0.170 |
| Taking the gradient's mean out of v | 0.167 |

The commit "Damp the shared block by its whole second moment" says that the last of these cost a quarter of
the gain. That was a mistake: the default sequence length had changed between the two runs. It costs next to
nothing, and stays out because it is one more tensor of state.

## Only B learns

It halves the traffic. With frozen servers and no lateness it costs 7%: 0.178 against 0.191. Letting A learn
under lateness gave 0.162 against 0.155.

A fixed A made of the inputs' principal axes, on random tokens, gave 0.157 against 0.155 on pythia-14m, and 0.398 against
0.388 on phi-1_5 (pooled 0.414). Damping and a longer step closed that gap without a forward pass at the start, so it was not built.

## A second search, with the servers frozen

Rank 64, batch 32, a merge every version. Pooled training gains 0.204. The variants were a few lines each around the study, and were not kept.

| versions late | 0 | 1 to 2 | 2 to 4 | 4 to 6 |
|---|---|---|---|---|
| The rule as it was | 0.195 | 0.188 | 0.180 | 0.169 |
| A learns too, which shows words | 0.204 | | | 0.178 |
| A from the inputs' principal axes, on made-up tokens | 0.193 | | | 0.171 |
| Those axes whitened; on real text | | | | 0.173; 0.175 |
| **Moments that cover the last quarter of the steps** | | | 0.185 | |
| Moments with a decay of 0.9 | | | 0.184 | 0.173 |
| Each step taken 1.5 times, and half of it undone by the next | | | | 0.171 |
| Curvature across tensors, from the last 24 gradients | | | | 0.169 |
| Momentum of 0.5 or 0.6 | 0.197 | | | 0.165 |
| Half the step; twice | | | | 0.167; 0.167 |
| Half the damping; twice | | | | 0.168; 0.158 |
| Tensors at 4, 2, 4 and 2 bits | 0.185 | | | |
| **Tensor 4 at 4 bits** | 0.192 | | | |

We had called the principal axes our best lead, and they were the worst loser. Whitened, they cost SmolLM2-135M a tenth of its gain (0.144 against 0.161, with 15 client layers), and
phi-1_5 as much (0.337 against 0.383, with 16). Those axes carry far longer inputs than random ones, so each model would want its own rate. Every server would also have had to find the same axes to the last bit.

Short moments gave 0.5% in a job three times as long, and nothing on SmolLM2 or phi-1_5. We had thought that tensor 4's two bits cost under 1%. That holds for one client layer.

**Age mattered more than any rule,** and most of it came from the data plan: see `data-plan.md`. What is left is bounded by the window. A job whose servers are frozen keeps at most 0.8% of its trips
in flight, and one with half of its layers at the offices four times that. A job of real size never meets this bound.

## The leak

We believed that B alone shows no words. That is false. B's gradient is a sum of outer products with A·x, so
its Gram matrix is large along each of the micro-batch's tokens, and the more plainly the higher the rank.

The attacker has the public model and one coded merge, and ranks rare tokens. The table gives the mean
percentile of those that were there, and the share of them in the top hundredth. Chance is 0.50 and 1%, and
the best of ten attacks scores about 0.54 by luck. The model is pythia-14m, with four client layers.

| tokens in the merge | rank 16 | levelled | rank 64 | levelled |
|---|---|---|---|---|
| 128 | 0.83, 28% | 0.66, 6% | 0.98, 68% | 0.90, 53% |
| 1,024 | 0.59, 4% | **0.57, 3%** | 0.76, 11% | 0.60, 3% |
| 4,096 | 0.55, 1% | 0.55, 2% | 0.61, 3% | **0.54, 4%** |
| 16,384 | 0.53, 2% | 0.52, 2% | 0.58, 1% | 0.54, 2% |

Every layer leaked, so freezing the first one or two would not do.

**Levelling** makes the change's singular values equal, so that its Gram matrix says nothing. It cost no gain
(0.167 against 0.168), and stopped the attack that it was made for. Then we attacked the fourth moment, since a rare
token moves few neurons, and that still worked. Levelling only quarters the text that is needed.

So a merge also **waits** until it covers 64 tokens for each unit of rank: the bold cells. The price is that the
last of a job's text, at most that much, never reaches this block. Not built:

- Noise to fill a small merge. It must be secret, so no run could be repeated.
- Applying a part of a reserve at each merge. That is a linear filter, and an office sees all of its output.

### What chance is

The bold cells looked like luck among ten attacks. They were not. `benchmarks/studies/merge_leak.py` picks the best of 160 attacks on half of the merges and scores it on the
others, beside a control: rare tokens of the same text that were not in that merge. Our first version of it found nothing even in a lone micro-batch, since
its whitening also rotated the inputs. So run it on `train.batch=1` too, where it must succeed.

| in the top hundredth; pythia-14m, rank 64, three client layers | 1,024 tokens | 4,096 | gain, with frozen servers |
|---|---|---|---|
| The control | 0.6 to 1.8% | 0.9 to 1.1% | |
| Levelled (70% at 128 tokens, 3.9% at 2,048, 1.3% at 8,192) | 10.2% | 1.8% | 0.180 |
| and the change's rows made equally long | 9.7% | | 0.181 |
| and its rows divided by their squared length | 9.4% | | 0.180 |
| and its longest quarter of rows dropped; half | 6.0%; 2.2% | | 0.174; 0.166 |
| and each micro-batch's rows clipped at their median | 6.0% | | 0.179 |
| **and each micro-batch's rows made equally long** | 3.4% | **1.1%** | 0.176 |
| that in the MLP's first matrix alone | | 1.3% | 0.179 |

The best attack was nearly always on the MLP's first matrix. A rare token drives a few neurons hard, so their rows of the merge point at it, and no
scaling of those rows afterwards can hide that. Dividing by the squared length seemed to (1.1%), until the attacker was let scale them back. **Evening** each
micro-batch's rows before the sum does hide it, since no micro-batch can then dominate a row. It cost nothing on SmolLM2-135M (0.161) or phi-1_5 (0.384 against 0.383).

This is no proof. The mean percentile in the bold cell is still 0.517 against the control's 0.507, and an office can test a phrase that it has
guessed, as it can with the finished model. `tests/server/test_merge_leak.py` has both attacks.

The control later became text that was never trained on, and each attack is also tried reversed. The best is now the one furthest ahead of its control.
The study had skipped a job's first eight merges, when the moments are young. With `--first` it begins anew again and again, and they show no more:

| pythia-14m: mean percentile, and share in the top hundredth; the control's in brackets | the first merge | the first three | from the ninth |
|---|---|---|---|
| Rank 64, 4,096 tokens | 0.500 (0.501), 1.0% (1.0) | 0.505 (0.498), 1.2% (1.1) | 0.514 (0.500), 1.1% (1.2) |
| Rank 16, 1,024 tokens | 0.507 (0.500), 1.0% (0.9) | 0.513 (0.502), 1.2% (1.1) | 0.504 (0.497), 0.9% (1.1) |

A lone micro-batch gives 0.96 and 75%. The mean percentile is about 0.01 over its control in most cells, which is more than luck: a faint trace is left, too faint to pick out a token.
On phi-1_5 two micro-batches of 512 tokens gave 1.4% against 0.8%, so a merge now covers at least four. Those give 1.1% against 1.0%, and a mean of 0.514 against 0.499, by the earlier control and with no reversed attacks.

### Levelling undoes the damping

Lockstep kept less of `crowd`'s gain than overlap, and the study agreed: fresh gradients did worse than late ones. Levelling came after damping, and gave the sharp directions their whole step back.
We built the other order (df1a345), with two thirds of the damping.

| pythia-14m, rank 64, three client layers | **damp, then level** | level, then damp | no levelling | 2 to 2.5 times the damping |
|---|---|---|---|---|
| Never late; pooled 0.279 | 0.264 | 0.268 | | 0.269 |
| 3 to 6 versions late | 0.265 | 0.270 | 0.270 | 0.267 |
| Servers frozen, never late; pooled 0.208 | 0.185 | 0.188 (the whole damping) | | 0.180 |
| Servers frozen, 2 to 4 late | 0.183 | 0.189 | 0.183 | |
| `crowd` itself, seeds 1 and 2: 16 offices; frozen | 96.6%; 88.8% | 97.6%; 91.3% | | |
| A merge's rare tokens: mean percentile, and the control's | 0.514, 0.500 | 0.521, 0.498 | | |
| Those in the top hundredth, and the control's | 1.1%, 1.2% | 1.4%, 1.1% | | |

**It would have met the frozen target, and we did not keep it.** The damping is made from the gradients' moments, so it puts back a part of the Gram matrix that levelling hides, and the reversed attacks found it.
In a job's first merges, where we did not attack it, the moments are little more than that one merge. On SmolLM2-135M at rank 16 it gained nothing (0.136 either way).

More damping for fresh gradients would mend lockstep at 16 offices, and break it with frozen servers. Also no help with frozen servers, where the rule has 0.183: an A with orthogonal rows (0.184),
new bases at every step (0.183), and a batch of 32 with a merge every version (0.184). Without evening it has 0.186.

## Through the product

The `crowd` scenario at seed 1: pythia-14m, three client layers, 0.47M tokens and derived keys. Exports were scored in stock
`transformers`. Figures are shares of the pooled gain. We saw the first column before we raised the damping.

| case | one constant for all ranks | damping by rank | target |
|---|---|---|---|
| 16 offices | 90.8% | 96.0% | 95% |
| 100 offices | 92.3% | **94.3%** | 95% |
| 100 offices, lockstep | 87.5% | | 95% |
| 400 offices, 5.4 versions late | | 94.4% | 91% |
| 400 offices, lockstep | | 94.7% | 91% |
| 100 offices, random weights | 95.4% | 94.9% | 90% |
| 100 offices, servers frozen | 77.3% | **74.8%** | 90% |

The two in bold miss. With frozen servers nothing makes up for a late block, and the study shows the ceiling that age sets: 94% of the
pooled gain when never late, 91% at 2 to 4 versions with a merge every version, and 79% at 4 to 8 with one every third. The study's 7% for a fixed A leaves little room.

After the data plan's lead in proportion, the cap on the window and evening, seeds 1 to 3 gave these. Each run had 2 cores, or 7 to 8 at 400 offices.

| case | pooled gain | overlapped, % | versions from a pass to its merge | lockstep, % |
|---|---|---|---|---|
| 16 offices | 0.315, 0.314, 0.320 | 97.0, 96.1, 94.7 | 3.3 to 3.9 | 96.0, 94.5, 93.8 |
| 100 offices | 0.307, 0.315, 0.311 | 98.1, 96.4, 98.3 | 2.5 to 2.8 | 98.9, 96.1, 95.6 |
| 400 offices | 0.314, 0.313, 0.311 | 95.3, 94.6, 93.0 | 5.6 to 8.0 | 94.9 |
| Servers frozen | 0.241, 0.244, 0.239 | 88.3, 89.4, 86.9 | 2.1 to 2.3 | 90.3, 90.8, 91.1 |
| Random weights | 3.96, 3.93, 3.97 | 95.5, 96.6, 95.2 | 3.2 to 3.3 | 95.9, 97.0, 95.7 |

Two more runs of seed 1 at 100 offices kept 99.0 and 99.2%. Lockstep's seed 1 at 100 offices ran without the shaper. 400 offices need all of 32 GiB: one run of seed 3 thrashed, and was repeated with swap.
