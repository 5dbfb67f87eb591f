# Staleness: what to do with a late gradient

## The problem

With overlap, a gradient returns several versions after its forward pass. The bound K limits that age, but
does not make it harmless: at ages of 16 and the default rate, plain Adam diverges. The aim is 98% of lockstep's gain at equal tokens.

Early one-process simulations, mostly of one seed, gave the leads. A lower rate saved half to two thirds of the gain, and
orthogonalising the momentum little more. Running the forward pass again with the old gradient diverged, as did predicting the
weights. Refresh kept 95% or more. It adds m(h') - m(ĥ) to the office's gradient, which makes it exact at the server's
current weights without a label. `refresh-cost.md` has its price.

Everything below is from the real runner unless marked. Each run had an 8-core AMD EPYC virtual machine to itself, so
servers had fewer cores than the scenarios' 8. Async ran through the packet shaper. Lockstep ran with none, since links do not change
what it learns. Every run passed its audit. Gains are on about 32,000 held-out tokens. Figures are from before 86e68a5 unless they say otherwise.

## The server's correction

`python -m benchmarks delay --corpus CORPUS --out DIR --set local.server_cores=6`: SmolLM2-135M, 150,000 tokens, rate 5e-4, K = 16.
The median age was 16 at the server (23 to 25 with no bound) and 13 at the offices.

| | gain in nats, seeds 1, 2, 3 | kept | at other rates, seed 1 |
|---|---|---|---|
| lockstep, at 2e03ed5 | 0.1750, 0.1765, 0.1720 | | |
| **refresh**, at 2e03ed5 | 0.1765, 0.1755, 0.1706 | **99.8%** | |
| lockstep | 0.1744, 0.1766, 0.1719 | | |
| refresh | 0.1755, 0.1761, 0.1715 | 100.0% | |
| precondition | 0.1375, 0.1323, 0.1380 | 78% | 76% at 2.5e-4, 64% at 1e-3 |
| none | -5.5, -1.6, -0.6 | diverges | 78% at 1e-4; loses 0.07 nats at 2.5e-4 |
| none, with no bound | -2.1, -2.2, -5.8 | diverges | |
| lockstep in fp32 | 0.1751, 0.1765, 0.1728 | | |
| refresh in fp32 | 0.1759, 0.1754, 0.1710 | 99.6% | |

Refresh wins outright. Preconditioning is stable, but no better than no correction at a fifth of the rate. bf16 costs
no gain that three seeds can show: fp32 differs by 0.3% for lockstep and -0.2% for refresh.

## At the main job's ages

`python -m benchmarks links --only 'rate-*' --only 'async-rate-*' --set local.server_cores=3`: pythia-14m, 1.5M tokens. Median ages were 3
at the servers and 5 at the offices. Mean gain of three seeds:

| rate | 2.5e-4 | **5e-4** | 1e-3 |
|---|---|---|---|
| lockstep | 0.2767 | **0.2816** | 0.2699 |
| async | 0.2759 | **0.2795** | 0.2665 |

The default rate is best for both. Async kept 99.9, 98.2 and 99.6%, and with the client step of 86e68a5 (2 cores a server) 100.4, 101.4 and 99.3%. In the first runs it reached 99% of lockstep's final gain after 1.34, 1.39
and 1.39M tokens, and lockstep after 1.33, 1.38 and 1.48M. Neighbouring checkpoints differ by up to 3% of the gain, so one seed's time to quality
can be off by a tenth. At most 11 of 11,700 micro-batches were dropped as stale, and 0.2 to 0.5% with round trips four times as long.

## When the servers are the bottleneck

Refresh about doubles a small model's cost on the server (`refresh-cost.md`), so there it may not pay. We ran the job of `links` at 2e03ed5 with one core a server, a seed's
three runs on one machine, in a different order for each seed. All are timed to 99% of what pipelined sync gains in 1.5M tokens (0.284 nats). The overlapped runs
were allowed more tokens. Their median ages were 2 or 3 at the servers. Pipelined sync is too slow to fill even these servers.

| | tokens/s | kept, at 1.49M tokens | tokens to quality | seconds to quality, seeds 1, 2, 3 |
|---|---|---|---|---|
| pipelined sync | 1,950 | | 1.43M | 691, 775, 774 |
| **refresh** | 6,120 | 98.5% | 1.57M | 278, 284, 250 |
| precondition | 10,820 | 95.1% | 1.95M | 194, 204, 178 |

Here preconditioning got there 1.4 times sooner, on a quarter more text. With drafts it is 1.09 times (`drafts.md`). Refresh stays the default. A job of fixed epochs has no more text, preconditioning
misses the 98%, and it kept only 78% at ages of 16. This model's head is also unusually large for its layers.
A busy phi-1_5 server finishes its trips at age 0 and refreshes nothing (`refresh-cost.md`).

## The client's own staleness

Nothing refreshes an office's block, so its step is damped (`client-step-size.md`). With the server frozen (the `client-*` arms of
`delay`), lockstep gains 0.0592 nats at each seed, and that damping kept only 62%. `precondition` kept 14%. `none`, which
has nothing to correct there, kept 63%, with or without a bound.

A larger step must also be safe. The test is `benchmarks/studies/trade_offs.py --clients 1 --micro-batch 16 --versions 400 --bits 4444` on pythia-14m,
with both blocks training: one office, and little noise. The rules between the first and the last were trial edits.

| the client's step | kept, server frozen | the test's gain at 5e-4, delay 10 | delay 30 | at 1e-3, delay 30 |
|---|---|---|---|---|
| at most 4 steps in flight, with momentum (1aaab51) | 62.7, 62.3, 62.3% | 0.239, 0.236 | 0.238, 0.234 | 0.225, 0.218 |
| the same, but the contribution is scaled up 2 or 3.25 times | 78%, 76% (one seed) | | | |
| the full rate, no momentum | 101% (one seed) | 0.226 | -0.55 | -1.35 |
| the first rule over c, with momentum | 91% (one seed) | | | |
| the same, with momentum in the first rule's part only | 95.8, 95.1, 95.8% | 0.233 | 0.227 | 0.166 |
| the same, no momentum | 97.6, 99.5*, 95.4% | 0.233 | 0.227 | 0.209 |
| 1.5 times that | 101.2, 99.7, 99.8% | 0.231, 0.199 | 0.173, 0.216 | 0.076, 0.106 |
| 3.25 times the first rule, no momentum | 101.5, 100.5, 100.0% | 0.226, 0.226 | 0.169, 0.005 | -0.39, 0.028 |
| **further only for small micro-batches, no momentum (86e68a5)** | **99.7, 100.5, 98.8%**† | as the first | as the first | as the first |

c is the root mean square of Adam's direction: 0.23 for pure noise, 1 for a steady gradient. The starred run overshot `max_tokens` by 8%.
The row marked † is from 2e03ed5. Its median ages at the offices were 13, 9 and 13, so the second seed, on a slower machine, is short of the scenario's 10.

Momentum is about nine more versions of delay, and without it the full rate meets the target. But every rule that did so
regardless of noise failed the test. We had hoped that c would sense the oscillation in time, and it did not. What separates the two
cases is known beforehand: Adam divides by the gradient's noise, so a small micro-batch takes a shorter step along the sharp directions.
The rule now allows √(2,048 / tokens) times the first rule's step, at most 3.5 times and at most 5e-4, and drops momentum when it uses that allowance.

The same study where the allowance applies. Each cell is a mean of two seeds, first rule then new rule:

| offices × tokens | 5e-4, delay 5 | delay 10 | delay 30 | 1e-3, delay 10, without the cap of 5e-4 |
|---|---|---|---|---|
| 8 × 128 | 0.208, 0.207 | 0.206, 0.207 | 0.203, 0.207 | 0.182, 0.172 |
| 1 × 512 | 0.167, 0.166 | 0.165, 0.164 | 0.170, 0.170 | 0.126, 0.113 |
| 1 × 128 | 0.061, 0.065 | 0.079, 0.054 | | -0.031, -0.132 |

The last column is why there is a cap. The last row is a batch too small for any of these rates.
The constants come from two small models and LoRA of rank 16.

## The rate for whole layers

`trade_offs.py --adapter full --clients 8 --versions 250 --held-out 192 --bits default` on pythia-14m, one seed. LoRA's rate of 5e-4 is far too high here.

| gain in nats, at a rate of | 1e-5 | 3e-5 | 1e-4 | 5e-4 |
|---|---|---|---|---|
| lockstep | 0.202 | 0.207 | 0.134 | -0.30 |
| refresh, delay 5 | 0.200 | 0.205 | 0.100 | -0.38 |
