# Drafts: an office answers roughly, because the server will correct it

## The problem

A refreshed trip swept the whole head three times: at the office for m(ĥ), and at the server for m(ĥ) again and for m(h′). On pythia-14m a sweep
costs as much as all the layers. With one core a server, `precondition` therefore reached quality 1.4 times sooner than the default.
We had tried to make the sweep cheaper, and it was already near the processor's peak (`refresh-cost.md`).

The server applies g + m(h′) − m(ĥ), with g = m(ĥ) − W[label]. The two m(ĥ) cancel. They need not be right, only the same on both sides.

## The design (259b715)

Where a refresh is sure to follow, the server marks its Output as a draft. Both sides then take m(ĥ) over the first 2,048 rows of the
head, which in a BPE vocabulary are the commonest tokens, and tensor 2 has 2 bits. One whole sweep is left. The pass that prepared m(ĥ) ahead of time went.

The server decides for each trip, because one that keeps its graph needs a true answer and no second forward pass. It keeps a graph only if gradients usually
return within a version.

## What it costs in gain

`benchmarks/studies/trade_offs.py --bits default`, set up as in `codec.md`. Tensor 3 is coded relative to its own size, and a draft's is larger, so there is more noise.

| gain in nats | no drafts | **2,048 rows** | 256 rows |
|---|---|---|---|
| pythia-14m, delay 5, mean of six seeds | 0.2635 | 0.2641 (100.2%) | 0.2628 (99.7%) |
| SmolLM2-135M, delay 10, three seeds | 0.1729 | 0.1722 (99.6%) | |

The most sensitive measure is `delay` with only the client block training, in the real runner:

| of lockstep's gain | seed 1 | seed 2 | seed 3 | mean |
|---|---|---|---|---|
| **2,048 rows** | 98.5 | 97.6 | 98.0 | 98.0 |
| 8,192 rows | 98.5 | 99.6 | 98.0 | 98.7 |
| all rows, tensor 2 still in 2 bits | 99.2 | 99.2 | 97.8 | 98.7 |

The release had 99.7%. So there drafts may cost a point or more, though three seeds cannot place it. With both blocks training, `delay` kept 99.8%, as before.

An independent check found the refreshed gradient unbiased, with 11% of noise. The noise has a floor: where the model is sure of a token, the true
gradient is 0.01 to 0.03 and the error stays at 0.05, against a usual gradient of 0.84. On chats with a very low loss that [wore a rare answer down](bugs/packed-chats-copy-answers.md), so their drafts now use the whole head.

## What it gains

`links` with one core a server, each seed on its own 8-core machine, at a8e189b. Seconds to 99% of pipelined sync's gain:

| | tokens/s | kept at equal tokens | seeds 1, 2, 3 | mean | mean before drafts, on slower machines |
|---|---|---|---|---|---|
| pipelined sync | 2,020 | | 711, 741, 763 | 738 | 747 |
| **refresh** | 12,800 | 98.2% | 134, 160, 114 | 136 | 271 |
| precondition | 17,500 | 93.6% | 129, 133, 111 | 124 | 192 |

The default was 41% behind and is now 9%: 4, 20 and 3% by seed. That still misses "within 5%" on the mean. The last sweep is 7.3 ms of a trip's 15.7, and int8 for its
second product could save 1.6. That came later (`eight-bits.md`).

The whole `links` job, at a new seed, on an idle 32-core EPYC without AVX-512 BF16, run alternately. This has the holds and the transport too.

| | tokens/s | CPU seconds | held-out loss, from 4.230 |
|---|---|---|---|
| The release (eeb21a4) | 13,169; 11,796; 14,054 | 2,237; 2,320; 2,121 | 3.926, 3.928, 3.930 |
| c2a5b1c | 15,097; 16,387; 16,944 | 1,492; 1,324; 1,236 | 3.929, 3.929, 3.929 |

## Measured again, with the head's sum in bytes

The sum in bytes (7dac82d, 5378365) made the last sweep quicker and added noise to the gradient, so we took the figures again. Every run had an 8-core
virtual machine to itself and passed its audit. The sync and pooled runs are from c664b13. None of these jobs uses the 16-bit step, which needs a large block and two servers.

`links` with one core a server, at 4b3b054. The two corrections took turns on each seed's machine, and could run on to 3M tokens.

| seconds to 99% of pipelined sync's gain | seed 1 | seed 2 | seed 3 | mean | tokens to quality | tokens/s | kept at 1.48M tokens |
|---|---|---|---|---|---|---|---|
| pipelined sync | 624 | 737 | 707 | 689 | 1.43M | 2,110 | |
| **refresh** | 172, 132 | 278, 285 | 151, 200 | 203 | 1.44M | 8,350 | 100.0% |
| precondition | 155, 144 | 235, 253 | 193, 203 | 197 | 1.87M | 10,090 | 95.4% |

The default is 3% behind on the mean, which is within the 5%. By seed it is 2% behind, 15% behind and 11% ahead, so these runs cannot tell 3% from the earlier 9%.
The machines were slower than before, and one run's rate moved between 6,700 and 12,600 tokens/s. Tokens are steadier: `precondition` needed 1.20 to 1.38 times as many in the six pairs.

`delay` with a server of 6 cores, and `uneven` with servers of 3. The overlapped arms ran at two commits, because passes went from 16 micro-batches back to 8 between them.

| % kept in seeds 1, 2, 3, and the mean | before | c664b13 | 4b3b054 | target |
|---|---|---|---|---|
| `delay`, both blocks | 99.8 | 99.8, 99.2, 100.2: 99.7 | 100.1, 98.3, 100.2: 99.5 | 98 |
| `delay`, only the client block | 98.0 | 98.9, 97.0, 97.4: **97.8** | 98.7, 98.6, 98.2: 98.5 | 98 |
| `uneven`, async | 95.3 | 96.0, 93.5, 96.3: 95.3 | 95.3, 94.0, 96.0: 95.1 | 95 |
| `uneven`, lockstep | 96.9 | 97.6, 96.1, 99.1: 97.6 | | 95 |

Median ages in `delay` were 14 to 16 at the server and 13 at the offices. The worst kind of text in any run of `uneven` kept 87.5%.

No loss from the bytes shows. Two figures have no margin, though. The client block's six runs average 98.1%, and one seed's two runs differ by 1.6 points, so
we read its miss at c664b13 and its pass at 4b3b054 as the same result. Async's six runs of `uneven` average 95.2%, and seed 2 is under 95% in both.

## Lockstep drafts too

A refresh at age 0 cancels a draft just as well, and a baseline gets every optimisation. With `wire.bits = [4, 2, 4, 2]`, lockstep made 2,300 and 2,347 tokens/s on
`links` against 2,149 and 2,319 (two seeds, 250,000 tokens). The benchmarks give it that. It is not lockstep's default, because it moves the head's sweep to the servers.

## Where we stopped

By the same algebra tensor 2 could be anything. With no rows at all, an office would send −W[label] in one round trip, and save the first forward pass too.
That is its text as embedding rows, which the design forbids, so a draft stays the gradient of a real softmax over a real forward pass.

The line is thin, and we measured it with `benchmarks/studies/leak.py`:

| tokens rebuilt | pythia-14m | SmolLM2-135M |
|---|---|---|
| From tensors 2 and 3, with or without drafts | 100% | 100% |
| From tensor 3 alone, without drafts | 85% | 56% |
| with drafts | 89% | 79% |

Only a server can read tensor 3, and it made tensor 2. So nobody learns more than before.

## Not kept

**CUDA graphs** for a GPU's passes are in 259b715. No GPU could be had, so they never ran, and we took them out rather than make untested code the default.
