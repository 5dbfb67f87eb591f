# A trip near its floor, with the model's own layers

## The problem

A server's trip of phi-1_5 took 1.8 to 2.7 times its floor, which is its products at the rate of a loop that touches no memory.
We guessed that the products were slow. They ran at about 90% of that rate, and were under half of the time.

| share of cycles, 4 cores | before: one lane | four lanes | two lanes, at c48e3cb |
|---|---|---|---|
| The int8 products | 36% | 46% | 54% |
| Rounding, the adapter, and now the activation | 9% | 11% | 19% |
| torch's elementwise work | 13% | 17% | 4% |
| Attention | 8% | 10% | 8% |
| The head, besides its int8 product | 7% | 9% | 1% |
| Threads waiting | 19% | 0 | 8% |

All times are for 512 tokens on shared AMD EPYC virtual machines (Zen 5). Nothing was timed on Intel.

## How to fuse

[A whole layer in C](native-layers.md) would be a second copy of each family's code. `torch.compile` needs a C++ compiler at every office, and cannot see into our products. We built neither.

An activation now returns a tensor that only stands for its result. A projection applies it while it rounds its inputs, and keeps its slopes for the backward pass. Any other use gets it worked out by torch.
A norm or a rotation is replaced only if the kernel agrees with it on random values. 38 families agreed with their own fp32 layers to 0.2%, but for Gemma 4's 0.6%.

| a layer's time without each, on 2 cores, arms in turn | phi-1_5 | SmolLM2-360M in int8 |
|---|---|---|
| The activation inside the projection | 1.06 | 1.04 |
| Rotary positions in one sweep | 1.04 | 1.06 |
| RMS norms in one sweep | | 1.08 |
| Attention in bf16, only between int8 layers | 1.05 | 1.07 |
| Rounding a shared input once | 1.00 | 1.02 |
| All of them | 1.17 | 1.26 |
| All of them, held to AVX2 and so in int16 | 1.07 | 1.07 |

Rounding once stays for its memory. With slopes in a byte, it took phi-1_5's graph from 588 MiB to 427. SmolLM2-360M's went from 622 to 457.

A product's last tasks are now split by tokens, and the adapter's gradients are made inside it. Together these gained 3.5% on two cores and 8% on four (1e847a7).

## The head

A refresh needs m(h′) only on average. So int8 logits give each row a chance, about 512 rows a token are drawn, and each counts by its exact odds over its chance.
[Logits in bytes](eight-bits.md) were once rejected for their error. Here that error only adds noise, so no probe is needed.

| phi-1_5, two passages, 6 cores | ms | error of tensor 3 | of the gradient | of the mean of 64 |
|---|---|---|---|---|
| The sweep | 172, 172 | 0.7% | 1.0%, 0.9% | |
| 256 rows | 49, 85 | 2.6% | 2.2%, 1.9% | 0.6% |
| **512 rows** | 64, 77 | 1.7% | 1.5%, 1.4% | 0.5% |

It costs 100 MiB. We did not leave the sweep to the offices, which would need a finer tensor 2 and load the largest office, whose link and box bind next.

## The result

| ms a trip, and times the old floor | 0.2.0 | now |
|---|---|---|
| phi-1_5, 4 cores, median of six in two alternating runs | 1,506: 1.8 | 1,223: 1.4 |
| The same on 6 cores, with one lane and now four, median of four | 1,270: 2.2 | 993: 1.6 |
| The same held to AVX2, 2 cores, two trips | 11,358: 1.55 | 10,619: 1.45 |
| SmolLM2-360M in int16, 4 cores, median of five | 1,038: 2.9 | 728: 2.1 |
| pythia-160m in fp32, which gains only lanes | 558: 2.5 | 434: 1.8 |
| An office with 7 layers of phi-1_5, 4 cores, 14 turns | 525: 2.2 | 375: 1.54 |
| pythia-14m, one core, a pass of four, 14 turns | 75 | 77 |

A server's rows for 4 cores have half of an 8-core server's lanes: one before, and two now. pythia-160m has four. While the host was busy, phi-1_5 stood at 2.2 to 2.5 before, and 1.6 to 1.9 at c48e3cb.
The office's gain showed only with the processes taking turns at each trip. Run one after the other, 0.2.0 took 432 to 435 ms and the new code 420 to 470.
SmolLM2 misses the aim of 1.6: its layers are narrow, so rounding and fp32 attention weigh more.

| gain in nats, 200 coded and refreshed trips of 128 tokens with Adam, by seed | 0.2.0 | now |
|---|---|---|
| distilgpt2, int8 | 0.3875, 0.3766, 0.3819 | 0.3882, 0.3776, 0.3811 |
| SmolLM2-135M, int16 | 0.2970, 0.2851, 0.3022 | 0.2963, 0.2883, 0.2991 |

phi-1_5's predictions are 0.0009 and 0.0008 nats from fp32's, and its gradient has 4.8 and 5.3% of error, as before. Its part along the true gradient went from 1.002 and 0.998 to 0.995 on both passages. We did not find why.

## What gained nothing

| a layer of phi-1_5 on one core, against unchanged, two or three runs | time |
|---|---|
| Tasks of 256 tokens; of 128 | 1.01 to 1.02; 1.05 to 1.06 |
| Tasks twice as wide | 0.99 to 1.01 |
| The inner loop unrolled | 1.01 to 1.05 |
| Fetching weights, inputs or slopes sooner | 0.98 to 1.03 |
| Leaving out the adapter's first product, as a bound on doing it in int8 | 1.00 to 1.02 |

- The last row surprised us, since the profile gave that loop 3%. It was only the first to wait for memory.
- An office that keeps its freed memory has 50,000 fewer page faults a trip, and took 381 ms against 375.
- Signs around the Hadamard transform spread an activation's mean. On real models they took the gradient's error from 5.2% to 5.0%, which is within the spread. They stayed.
- Winograd's product in 7 bits was not built. It doubles the rounding, and in int16 it seemed to gain only 15% while the host was busy.
