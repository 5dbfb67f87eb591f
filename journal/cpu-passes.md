# A wide model's passes on processors

A server now runs some models in int8 (`eight-bits.md`). This page is about int16, which the others use.

## The problem

Where servers have no GPU, their passes bound a phi-1_5 job. They were no faster than stock `transformers` in bf16.

Times are for one micro-batch of 512 tokens and random weights, on 8-core AMD EPYC virtual machines (Zen 5: AVX-512 BF16
and VNNI, no AMX). The hosts were shared, and the same code varied by about a tenth. Arms of one table ran alternately.
Nothing was timed on an Intel processor.

| profile of a trip from a kept graph, ms | before | after |
|---|---|---|
| products, with the adapters and casts | 860 | 610 |
| attention | 290 | 70 |
| GELU, rotation, norms and the rest | 130 | 110 |

## The products

| GFLOP/s, forward / backward | 2,048 x 2,048 | 2,048 to 8,192 | 8,192 to 2,048 | the first on one core |
|---|---|---|---|---|
| torch in bf16 (an earlier run) | 3,160 / 3,100 | 3,350 / 2,970 | 3,240 / 3,140 | 480 / 460 |
| oneDNN in bf16, weights packed | 3,070 | 3,450 | 3,510 | 490 |
| **`wide.c` in int16** | 3,800 / 3,730 | 4,370 / 4,030 | 4,300 / 4,470 | 610 / 610 |

Only the last row's time includes the casts and the adapter. The library needs a packed copy for each direction, where `wide.c` turns
its one copy round in the cache.

int16 and bf16 multiply at the same rate. The lead comes from Winograd's inner product, which moves a third of the multiplications to
Zen's idle adders. The inner loop alone reached 572 GFLOP/s on a core without it, 713 with every pair traded, and 777 with two cells of three.
Tiles of 8 by 2 vectors beat four other shapes, by about 2% or more. Three more changes:

- gcc put 37 register copies in the unrolled loop. Rolling it up gained 5%.
- Fetching the next tokens ahead gained a sixth where the sum is 8,192 deep.
- The threads spent 17% of their time waiting, so tasks now shrink as the queue empties. We did not time that apart.

Chunks of 512, wider tasks and huge pages gained nothing that stood out from the noise.

## Attention

| ms a layer, forward + backward | phi-1_5, 8 cores | SmolLM2-135M, 128 tokens, one core |
|---|---|---|
| torch's fused kernel, fp32 | 4.3 + 10.2 | 0.48 + 1.07 |
| the same in bf16 | 4.4 + 8.7 | 0.58 + 2.28 |
| plain bf16 products, by blocks of 128 queries | 2.6 + 4.7 | 0.36 + 0.57 |
| **`causal.c`, fp32** | 0.9 + 2.0 | 0.15 + 0.39 |

`narrow.c` had an attention of its own, which kept its weights for the backward pass. We kept it at first, as a fifth faster on pythia-14m. Timed again at a
server's pass of 8, it took 0.94 ms a micro-batch against 0.81, so it went (ad4e840). In three alternating runs, pythia-14m's trip fell from 11.55-11.70 ms to 11.52-11.58,
and the built-in model's from 4.14-4.16 to 4.10-4.11.

A second reading of `wide.c` and `causal.c` found no fault. Nor did 1,578 random cases of each under AddressSanitizer, against fp64, with odd shapes
and strides, up to nine threads and every build.

## Step by step

| a trip from a kept graph, 8 cores, three runs | ms | peak GiB |
|---|---|---|
| before | 1,445, 1,481, 1,475 | 4.5 |
| keeping freed memory (1bdf252) | 1,480, 1,407, 1,449 | 4.5 |
| and `causal.c` (a8d0cff) | 1,202, 1,189, 1,156 | 4.5 |
| and bf16 weights packed both ways (ff4ca56) | 1,095, 1,075, 1,194 | 8.8 |
| **and `wide.c` in their place** (b0c4c30) | 844, 893, 821 | 4.5 to 4.8 |

A server used to hand a wide model's freed memory back to the kernel. In our first run that cost 77,000 page faults a trip, and a fifth of its time. The table does not
bear that out: whether the heap is trimmed is a matter of luck, and two of its three runs had few faults.

Eight processes of one thread did 23% more than one of eight threads, on six layers. That takes eight copies of the model, eight graphs and eight seats
in a version, so a wide model still gets one lane. Sharing the rounded input between q, k, v and fc1 could save about 5 ms, and was not built.

| a trip from a kept graph, ms, median of three | before | after |
|---|---|---|
| phi-1_5, 8 cores, payloads in to payloads out | 1,356 | 812 |
| the same, refreshed | 2,032 | 1,268 |
| phi-1_5, held to AVX2 (fp32 before) | 3,460 | 1,884 |
| SmolLM2-135M, 128 tokens, one core | 273 | 190 |
| pythia-14m, 128 tokens, one core, a pass of 4 | 21.6 | 21.1 |
| pythia-14m, 512 tokens, one core | 46.6 | 25.6 |
| the built-in model, one core, a pass of 8 (one pair) | 24.5 | 24.2 |

## Accuracy

The error of the server's gradient against autograd on the stock model in fp32, with real weights and 256 tokens of a court opinion.
The probe is the worst layer's error at start-up. The fp32 column is mostly the int16 head's error.

| | fp32 | bf16 | int16 | probe in bf16 | probe in int16 |
|---|---|---|---|---|---|
| phi-1_5 | 0.06% | 1.5% | 0.47% | 0.6% | 0.6% |
| SmolLM2-135M | 0.09% | 5.0% | 1.2% | 0.7% | 0.1% |
| SmolLM2-360M | 0.14% | 2.3% | 1.9% | 0.7% | 0.2% |
| distilgpt2 | 0.23% | 1.8% | 0.89% | 0.7% | 0.5% |
| pythia-70m | 0.60% | 138% | 89% | 29% | 1.7% |
| pythia-160m | 0.84% | 117% | 90% | 19% | 1.3% |
| pythia-410m | 0.13% | 150% | 21% | 15% | 1.3% |

We expected int16 to suit the Pythias. It ruins their gradients too, and its own probe would have let them through. So a model must pass the probe
in bf16 as well, even on a processor that will not use bf16.

## Capacity was not fair

It timed refreshed trips, although a phi-1_5 server finishes most from their graphs, so runs reached 120 to 140% of their "ceiling". It kept freed memory when
the server did not, and a figure could rest on a single trip. Now it times the server's own kind of trip, five times at least, and stock `transformers` gets the same.
By that measure the old code had 0.90 to 0.99 times stock's speed.

## The whole job

`full-size` with random weights, its servers cut down to fit 8 cores, and the four offices sharing two. Tokens a second, from pairs on three machines:

| | capacity | stock, bf16 | overlap | lockstep |
|---|---|---|---|---|
| 2 servers of 3 cores, before | 308, 317, 322 | | 262, 255, 259 | 262, 260, 261 |
| after | 546, 549, 533 | 321, 318, 329 | 385, 424*, 387 | 367, 366, 380 |
| 1 server of 6 cores, before | 282, 277, 261 | 288, 280, 290 | 227, 229, 228 | 201, 207, 202 |
| after | 484, 464, 494 | 298, 282, 290 | 349, 330, 345 | 316, 314, 316 |

In the starred run an office that had moved got no more credit, which 8d11ed8 fixed. Four later runs of two servers, at cd9932d, gave 361 to 378 against
capacities of 480 to 537, and lockstep 351 to 373. A fourth run of one server gave 330 against 456, and lockstep 242.

So overlap has 67 to 77% of the honest ceiling, short of 85%. The old code had 80 to 87%. A version has only four trips here, and what the passes do not cover now weighs more:

- Two servers wait for their offices, and for the sum of 54 MB of gradients over 1 Gbit/s. A version takes about 5 s, of which the passes are 3.8.
- On one server, a sixth of the trips outlast their version and are refreshed, where none did before. We blamed the budget, which holds three graphs for four seats.
  Half as much again changed little (358 tokens a second, and as many late trips). More likely a trip is now quicker than an office's answer, so the server goes ahead.

With a batch of 25, a server's share at the main job, one server reached 410 tokens a second in one run. That is 88% of its machine's capacity (81% by a second timing of the same passes).

## Costs

A graph takes 1,164 MiB and not 1,070, since GELU's input is now fp32. With the gaps in a heap that is never trimmed, a server's peak rose from 7.1 to 8.2 GiB with
two graphs (once 9.7), and from 7.8 to 11 GiB with three. It levels off within a minute. Turning off glibc's fast bins hardly helped. Loading takes 3 to 6 s longer.
