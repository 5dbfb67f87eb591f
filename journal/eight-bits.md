# Products in 8 bits

## The problem

On processors the servers' passes bound a phi-1_5 job, and three quarters of a trip was int16 products. On pythia-14m the head's sweep was half of a trip.
VNNI multiplies twice as many bytes as int16s. But an adapter is exported onto the exact base model, so it must not learn to suit our rounding.

We set the bar first: a trip 1.25 times as quick for the layers, or 1.12 for the head, and the same gain on two models at three seeds.
Gains are from `benchmarks/studies/trade_offs.py --bits default`, which now scores with stock layers in fp32. Times are from shared 8-core
AMD EPYC virtual machines (Zen 5), with the arms taking turns. A trip runs from payloads in to payloads out. Nothing was timed on Intel.

## The layers (c664b13)

| GFLOP/s, 512 tokens, 8 cores | 2,048 x 2,048 | 2,048 to 8,192 | 8,192 to 2,048 |
|---|---|---|---|
| `wide.c` in int16, with its casts and adapter | 3,230 | 4,400 | 4,050 |
| `torch._int_mm`, the product alone | 5,600 | 6,200 | 5,650 |
| oneDNN in int8, weights packed, the product alone | 5,790 | 6,870 | 6,620 |

At those rates a trip would gain about 1.4 times, before separate passes to mix, round and apply the adapter. `wide.c` already fuses such work,
so it got a build for bytes, and we did not build the library's version. We guessed 1.18 times, since int16 has Winograd's trick and bytes have no bit to spare for it.

| a phi-1_5 trip from a kept graph, ms | int16 | int8 | loading, s |
|---|---|---|---|
| 512 tokens, 8 cores, three runs | 784, 766, 773 | 614, 616, 597 | 4 to 6, now 10 |
| 3 cores | 1,742 | 1,354 | 6, now 19 |
| 1 core | 4,742 | 3,570 | 11, now 31 |
| 128 tokens, 8 cores | 280 | 217 | |

Each direction has its own bytes, so the weights take as much memory as one int16 copy. The peak rose by 0.1 to 0.4 GiB in the first row, and by 0.8 in the last.

| error of the adapters' gradient, simulated, 256 tokens | phi-1_5 | distilgpt2 | SmolLM2-135M |
|---|---|---|---|
| a scale for each token and each output | 15% | 17% | 90% |
| **and a Hadamard transform of every 64 inputs** | 5.4% | 6.5% | 37% |
| the same in 7 bits, which Winograd needs | 11% | 13% | 67% |
| bytes in the backward pass only | 2.3% | 3.2% | 2.3% |

The last row suits all three, but has half the saving and needs both formats in memory. The real kernel gives 5.1% on phi-1_5 and 6.1% on distilgpt2.

| gain in nats, by seed | int16 | int8 | kept |
|---|---|---|---|
| phi-1_5: lockstep, 4 offices, 60 versions | 0.3743, 0.3814, 0.3702 | 0.3740, 0.3824, 0.3700 | 100.1% |
| distilgpt2: delay 5, 8 offices, 200 versions | 0.2492, 0.2467, 0.2500 | 0.2485, 0.2467, 0.2502 | 99.9% |
| SmolLM2-135M: delay 10, 8 offices, 150 versions | 0.1758 | 0.1704 | 97.0% |

The first and last rows used a prototype with the same arithmetic, and had the office's layer in int8 as well. The last also had the biased head below, which explains half a point.
These runs are short: phi-1_5 saw 31,000 tokens. A long run has more time to learn the rounding. We expect the harm to be about the
divergence below at most, a quarter of a percent of this gain, but have not measured it.

We had hoped to replace int16. SmolLM2 and processors without VNNI need it, so int8 is a fourth precision, for about 110 more lines.

### The probe

| int8 against fp32 | phi-1_5 | distilgpt2 | SmolLM2-360M | SmolLM2-135M |
|---|---|---|---|---|
| the worst layer's error, which was the probe | 3.0% | 2.8% | 2.8% | 2.9% |
| KL divergence of the predictions on real text, nats | 0.0010 | 0.0010 | 0.008 | 0.017 |
| **the same on 32 random tokens**, four draws | 0.0008 to 0.0011 | 0.0008 to 0.0011 | 0.022 to 0.063 | 0.034 to 0.071 |

So the probe runs the whole model, and allows 0.003. That limit rests on four models. An office stayed in int16 until deep cuts came (below).
The small Pythias still fail the bf16 probe first.

## The head (7dac82d, 5378365)

A sweep has two products: the logits, and the sum of the rows weighted by their odds.

| error of g, simulated | pythia-14m | pythia-70m | distilgpt2 | SmolLM2-135M | phi-1_5 |
|---|---|---|---|---|---|
| both in bytes | 2.4% | 6.0% | 25% | 6.4% | |
| whitened and rotated | 1.7% | 20% | 1.4% | 2.0% | |
| each channel scaled, and rotated | 1.8% | 3.0% | 1.2% | 3.3% | 1.3% |
| only the sum in bytes, a scale for each chunk | 2.2% | 1.9% | 2.3% | 2.7% | 1.9% |
| **only the sum, a scale for each column of a chunk** | 1.0% | 1.0% | 0.9% | 0.9% | 0.9% |

We expected whitening to suit any model, since it ties the error to the logits' spread. pythia-70m's have a spread of 64, where others have 3.5.
Logits in bytes also moved the loss by up to 0.012 nats, and would need a probe that an office cannot run. So they stay in int16.

| ms a sweep of pythia-14m, one core, two machines | | |
|---|---|---|
| before | 8.65 | 7.38 |
| the sum in bytes | 7.06 | 5.94 |
| **and Winograd's product for the logits** | 6.03 | 5.05 |
| and a cheaper exponential | 5.91 | 4.96 |
| both products in bytes (a mock-up, with no rotation) | 5.15 | 4.32 |

Bytes alone made a trip 1.1 times as quick, under the bar, and we expect about that on Intel. With Winograd it went from 13.98, 13.70 and 13.75 ms to
11.89, 11.66 and 11.65, or 1.18 times. Held to AVX2 the sweep gains 5%. Held to AVX-512 without VNNI it loses 12 to 19%, and we did not find why.

### Nearest is biased

The first version rounded each of a chunk's odds to the nearest 127th of the largest. Its error of 1.3% looked harmless beside the codec's 10%,
yet it lost gain at all seven seeds. The many unlikely rows rounded to nothing, so the mean error was over ten times what noise would leave.
Now the running total is rounded, and a row gets the difference. That takes no longer, and the error is 0.9%.

| mean gain in nats | int16 | nearest (7dac82d) | **running total** |
|---|---|---|---|
| pythia-14m, delay 5, six seeds | 0.2641 | 99.4% (four seeds) | 0.2640 (100.0%) |
| SmolLM2-135M, as above, three seeds | 0.1756 | 0.1747 (99.5%) | 0.1753 (99.8%) |

## The whole of `links`

At 4b3b054, `links` took 70, 73 and 84 s to quality, where the release had taken 60, 69 and 66 on a quicker day. So we ran both in turn, cut to 700,000 tokens, at seed 1.

| | tokens/s | held-out loss, from 4.230 |
|---|---|---|
| The release (be18ce3) | 20,937; 20,882; 21,293 | 3.957, 3.957, 3.960 |
| 3450c1c | 22,875; 21,745; 20,995 | 3.958, 3.962, 3.964 |

The code is no slower: the machine was. The new loss is higher in each pair, by 1.3% of the gain on the mean. That is about the spread between like runs, and the study's six seeds show no loss, but these three do not rule one out.

## What each kernel buys

A mechanism stays if it buys 5% of a main job, 20% of `links`, or a guard. These are processor milliseconds for a trip on one thread of a busy machine, with the
arms in turn: the least of many trips, three times. We ran no whole job without them, so each is a bound on what a job could gain.

| | pythia-14m, server | built-in, server | built-in, office | phi-1_5's sweep, of a server's 2,050 at a cut of 16 |
|---|---|---|---|---|
| All | 17.8, 16.4, 16.1 | 6.2, 6.3, 6.2 | 4.3, 4.3, 4.1 | 419, 414, 439 |
| Without Winograd in the head | 18.9, 17.7, 17.4 | 6.3, 6.2, 6.3 | 4.4, 4.3, 4.1 | 480, 468, 463 |
| And without its bytes | 20.3, 19.0, 19.1 | 6.3, 6.5, 6.3 | 4.6, 4.7, 4.4 | 624, 621, 620 |
| Without `narrow.c` | 21.1, 19.1, 19.2 | 7.8, 7.8, 7.8 | 5.4, 5.2, 4.8 | |
| Without `quantiser.c` | 18.5, 17.2, 17.2 | 7.1, 6.9, 6.9 | 7.5, 7.5, 6.9 | |

- **The head's Winograd product went.** It was 2% of `busy`'s server.
- The head's bytes stay: 7% of `busy`'s server. Whole trips of phi-1_5 varied by a tenth, and could not show it.
- `narrow.c` stays: [whole jobs](what-stays.md) later showed an eighth of `skewed`.
- `quantiser.c` stays. At `wide`'s size a server's coding takes 20 to 28 ms a trip with it and 70 to 92 without, and `fleet`'s offices would take 70% longer.

## An office in int8, and a quicker probe

At a deep cut an office runs most of the model, and a server's start-up was a large part of a short job. The probe was most of that: it built every layer in fp32, in bf16, and in
int8 for both directions, to run 32 tokens once. We expected the products to be the cost. It was fresh memory, and transposing across a stride that is a power of two.

Now a probe converts the mapped file a megabyte at a time, builds only the forward direction, and tries int8 only on its own block. That is cheap enough for an office, which runs
the layers above its own exactly. Each block gets its layers' share of the 0.003 nats. phi-1_5 and distilgpt2 passed at every cut tried, and SmolLM2 at none.

| phi-1_5 cut at 12, processor seconds on one thread, one run each | before | after |
|---|---|---|
| A server's probe | 26.7 | 4.1 |
| Its loading | 10.3 | 6.4 |
| An office's probe and loading | 10.8 | 16.7 |
| An office's layers, for a trip of 512 tokens | 3.8 | 3.2 |

It has a price. At a cut of 16 the error of the server's gradient rose from 4.1% to 5.6%, and the office's from 2.1% to 5.9%, and little of that averaged out over six micro-batches.
In one run of 60 steps the export's loss was 3.1707, against 3.1696 with the office in int16, from 3.528. That is 99.7% of the gain. No long run was made.

We first let a server skip the bf16 probe for the layers below it. pythia-160m cut at 11 then passed, though that layer is its sharpest on real text. So that probe still covers them all.

## Small updates in 16 bits

With `adapter = "full"`, the reported loss was not the export's. A base model's weights are 16-bit numbers already, so rounding the trained ones to the nearest gave back the
base until an update passed half a step. The layers in bf16 lost those updates, and so did the fp16 block that an office is sent. LoRA's weights start on no such grid.

Running such jobs in fp32 would mend the default but not a GPU's speed, and a second product for the remainder costs a third more. We built neither. Each weight is now rounded at a threshold of
its own, fixed by its place, so that any share of a step moves that share of the weights.

| held-out loss on 768 tokens | layers | start | reported | the export in fp32 |
|---|---|---|---|---|
| SmolLM2-135M-Instruct, full, 10 steps, to the nearest | bf16 | 3.259 | 3.226 | 3.195 |
| **The same, with thresholds**, at cuts 1 and 15 | bf16 | 3.259 | 3.200 | 3.198 |
| That model with LoRA, cut 15, 30 steps | int16 | 3.257 | 3.060 | 3.060 |
| The same | bf16 | 3.259 | 3.042 | 3.041 |
| phi-1_5, LoRA, cut 12, 30 steps | int8 | 3.529 | 3.224 | 3.222 |
| distilgpt2, LoRA, cut 3, 60 steps | int8 | 3.856 | 3.608 | 3.606 |
| pythia-160m, full, cut 2, 10 steps | bf16, fp32 | 3.060 | 3.102 | 3.102 |
| pythia-160m, LoRA, cut 2, 30 steps | int8, fp32 | 3.060 | 3.241 | 3.237 |

These ran the product's blocks, codec and export in one process, with plain Adam on single sequences, at rates too high for pythia-160m.

## Bytes without VNNI

With only AVX2, [fused layers](fused-layers.md) gained just 7%. Its int16 products were about 86% of a trip and near their peak, so only fewer bits could help.

| one Zen 5 core held to AVX2 | billions of multiply-adds a second, at most |
|---|---|
| int16 | 89 |
| Bytes, widened to int32 after each product | 103 |
| **Bytes, added up in int16** | 178 |

A sum of 16 products fits int16 if the token's 16 values are no longer than 190, and the weight's no longer than 172. Units are chosen so, which costs half a bit.
Going backward the groups lie across rows, and those that are too long are shortened. We first chose units for that by a row's RMS, which left a weight of rank 1 over 6% wrong. Now they grow until shortening costs less than rounding.

| phi-1_5, against int16 | VNNI | AVX2 |
|---|---|---|
| Divergence on two passages of 256 tokens, nats | 0.0010, 0.0007 | 0.0021, 0.0016 |
| The gradient's error | 5.1%, 5.8% | 7.8%, 8.6% |

A trip of 9 layers on 4 cores held to AVX2 went from 1,829 ms to 1,137, with a lane on each core (one run each).
In 120 steps of Adam, distilgpt2 gained 0.2194, 0.2174 and 0.2047 nats with the units by RMS, and 0.2192, 0.2174 and 0.2053 in int16. phi-1_5's gain was not compared.

Only servers use it. At a cut of 16 an office's known answer was 4.2% off, against 2.4% with VNNI, and it is refused at 5%.
