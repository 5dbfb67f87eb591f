# The cost of refresh

This predates drafts (`drafts.md`), which remove one of the two m(h), the int16 layers (`cpu-passes.md`), and bytes in the head (`eight-bits.md`).

A refreshed trip costs a server two forward passes, one backward pass and two evaluations of
m(h) = softmax(hWᵀ + b)·W. On pythia-14m one m(h) is 3.3 GFLOP, and a forward pass about 0.3.

Figures are for one micro-batch of 128 tokens, on a 32-core AMD EPYC (AVX-512 BF16, no AMX) that other work
shared. The same code varied by up to a factor of two from minute to minute. Columns of one row were measured
alternately, except in the first table.

## The head

| m(h), pythia-14m's shape, one core | ms |
|---|---|
| all logits, fp32 | 106 |
| `scaled_dot_product_attention` with K = V = W, fp32 | 80 |
| the same in bf16 | 76 |
| chunks of 1,024 rows, fp32 | 79 |
| chunks through oneDNN, fp32 (kept, for where the kernel cannot run) | 47 |
| chunks, bf16 | 27 |
| **the first `head.c`: bf16 products, fp32 sums, one sweep** (commit 6d26281) | 10-13 |

We expected the flash attention kernel to win, and it was hardly better than chunks. torch gives fp32 products
to MKL, which reached 46-56 GFLOP/s here where oneDNN reached 108-173. The kernel reaches 230-330 on five models'
heads, and takes 2.5 ms on 8 cores.

| error of g against fp32, 512 tokens | pythia-14m | pythia-70m | distilgpt2 | SmolLM2-135M | phi-1_5 |
|---|---|---|---|---|---|
| bf16, W as it is | 0.4% | 2.7% | 1.1% | 0.5% | 0.3% |
| **bf16, mean row subtracted (the first kernel)** | 0.5% | 0.6% | 0.2% | 0.8% | 0.2% |
| the same, logits rounded to bf16 (torch's chunks) | 0.9% | 1.1% | 0.7% | 1.2% | 0.8% |
| h centred as well | 0.4% | 0.2% | 0.2% | 0.6% | 0.2% |
| int8 logits, simulated | 2.1% | 5.3% | 23% | 5.6% | 2.7% |

The kernel changed the mean loss by at most 0.0012 nats. Centring h needs another sweep over W, for little. With
W whitened and rotated, simulated int8 came down to 1.1-1.3% on pythia-14m and SmolLM2. It could halve the
time of the products, and has not been built.

## The head without bf16

Many processors lack AVX-512 BF16, and there torch's m(h) made the server the bottleneck. Any AVX2 processor
multiplies pairs of int16 in one instruction, so `head.c` now does that, and builds for fp32 from the same source.
Rows (by chunks of 128) and tokens are scaled to a length of at most 32,767, and a chunk's probabilities to a sum
of 32,767. Every sum is then about 2³⁰ at most, so int32 cannot overflow.

All builds ran on the same EPYC, held to each instruction set. We did not time a processor that has only AVX2.

| ms, 128 tokens x 50,304 rows, one core | width 128, quieter | width 128, busy | width 576 | width 2,048 |
|---|---|---|---|---|
| AVX2: torch (a run of its own) | | 89 | | 734 |
| AVX2: fp32 | 41 | 56 | 270 | 724 |
| **AVX2: int16** | 23 | 37 | 159 | 365 |
| AVX-512: torch | | 54 | 172 | 416 |
| AVX-512: fp32 | | 29 | 137 | 347 |
| **AVX-512: int16** | | 20 | 85 | 192 |
| **AVX-512 VNNI: int16** | 11 | 15 | 69 | 169 |
| the bf16 kernel | 11 | 14 | 68 | 168 |

| error of g against fp64, 512 real tokens | pythia-14m | pythia-70m | distilgpt2 | SmolLM2-135M | phi-1_5 |
|---|---|---|---|---|---|
| the bf16 kernel | 0.48% | 0.59% | 0.23% | 0.77% | 0.25% |
| **int16** | 0.03% | 0.20% | 0.15% | 0.08% | 0.07% |
| fp32, the kernel | 1.3e-6 | 2.0e-6 | 1.9e-6 | 2.6e-6 | 3.0e-6 |
| fp32, torch | 1.5e-6 | 1.9e-6 | 1.5e-6 | 2.5e-6 | 1.7e-6 |

int16 is more accurate than bf16 on all five, and about as fast where both run, so the bf16 kernel was removed.
We had hoped to speed those processors up too. Nothing was worth keeping:

- **Skipping the second product** for a chunk that no token of a tile gives 2⁻⁹ / chunks of its probability, which
  loses at most 2⁻⁹ in all. With tiles of 16 tokens that skips 1% of chunks on phi-1_5 and none on the other four.
  Even a single token could skip only 4-20%.
- **int8 for the second product** could save a quarter. Simulated, it alone puts 0.5-0.6% of error in g on
  pythia-14m, SmolLM2 and phi-1_5, which on phi-1_5 is twice bf16's.
- **Winograd's inner product** trades half the multiplications for additions. Its loop alone, without the
  correction terms, took 9.4 ms against 11.1 with VNNI. It costs a bit of precision and needs spare adders.
- **Other tile shapes** changed the int16 builds by under 1%. Unrolling by four, added after the table, saves 5% on
  a busy AVX2 core and costs fp32 2-5%. Prefetching the next chunk saves 1-1.5 ms, and
  keeping gcc from copying the sums between registers saves 2.6 ms on AVX2.

A library's name in the cache is a hash of its source and flags. The flags list the instructions that the running
processor has, never `-march=native`, so unlike machines can share a home folder.

## The layers

Once the head was fast, the layers were the larger part. Forward and backward, on one core, median of 15:

| ms a micro-batch | stock `transformers` and `peft` | oneDNN and a lean LoRA | **`narrow.c`** |
|---|---|---|---|
| pythia-14m, pass of 1 | 26.3 | 21.8 | 14.4 |
| pythia-14m, pass of 4 | 19.0 | 14.4 | 9.3 |
| built-in model, pass of 1 | 16.7 | 13.9 | 9.3 |
| built-in model, pass of 4 | 11.4 | 8.7 | 5.7 |

`narrow.c` does a LoRA projection in one call, and causal attention without its empty half.

`torch.compile` failed on the oneDNN operator. Without that operator it took 61 s to compile one shape, and
turned 24.4 ms into 20.7. That is as long as a short job, so it is not used.

## Eight cores

Sharing each operation between 8 threads gave only 2-3 times one core, so we tried giving each core its own
sequences. pythia-14m, forward and backward, before `narrow.c`, ms a micro-batch:

| pass of | shared operations | 2 Python threads | 8 Python threads |
|---|---|---|---|
| 8 | 8.6 | 11.9 | 61.6 |
| 16 | 7.4 | 11.0 | 30.9 |

Python threads queue for the interpreter's lock. Recording the pass and replaying it in TorchScript avoids the lock
(commit 7640154):

| pass of | shared operations | replayed | the same two, for a whole refreshed trip |
|---|---|---|---|
| 1 | 17.7 | 21.3 | 37.2 and 32.2 |
| 8 | 8.3 | 5.1 | 15.4 and 10.5 |
| 16 | 6.3 | 5.2 | 12.6 and 10.8 |

It needs 2-3 s to record, and TorchScript is deprecated. A process on each core (`server/lanes.py`) gets the same
independence, also for the codec, so the replay was removed. Raising malloc's trim and mmap thresholds changed
nothing that stood out from the noise.

## Keep the graph, or run forward again

| pythia-14m, before `narrow.c`, ms a micro-batch | keep | run again | run again and refresh |
|---|---|---|---|
| 1 core, pass of 4 | 13.8 | 18.9 | 39.8 |
| 8 cores, pass of 16 | 7.5 | 9.6 | 14.0 |

Running again adds a third, and the two m(h) add far more. A graph holds 6 MiB for pythia-14m, 108 MiB for
SmolLM2-135M and 267 MiB for phi-1_5, at 128 tokens. So a block offers both, and reports the size of each graph
for the server's byte budget.

## A graph ends with its version

With refresh, a backward pass runs on the current weights, so a graph is of use only at age 0. We had projected that a busy phi-1_5 server
would refresh every trip, and lose to lockstep. To check, we logged each pass of `python -m benchmarks full-size --set model.name=random --set local.server_cores=3`
on 8-core AMD EPYC virtual machines. So servers had 3 cores and not the scenario's 8, and the four offices shared 2. Each row is one machine,
whose speed drifted by up to a fifth between runs. Figures are tokens a second.

| | overlap, forwarding ahead (b62a49c) | **overlap, staying in the version** (the same, with the rule of f8eceb7) | lockstep | pipelined sync |
|---|---|---|---|---|
| 2 servers, batch 4 | 129 | 155 | 154 | 156 |
| | 151, 119 | 143 | 169 | 142 |
| | 127 | 157, 163 | 138 | |
| | 137 | 152, 121* | 146 | |
| the same, at fd0a0e5 | | 158, 185 | 174 | |
| | | 144 | 139 | 151 |
| 1 server of 6 cores, batch 25 | 124 | 129 | 127 | 123 |
| | 108, 119 | | 111 | 103 |

The projection was wrong for a batch of 25, a server's share at the main job: 92 to 95% of trips finished at age 0. But with two seats a version, each server was always one forward pass
ahead. That graph was lost at the close, so half of the trips had age 1, and their backward pass took 6.7 s against 3.5.

Now a server that keeps graphs starts no forward pass beyond the open version's seats, as long as both its offices' round trip and its own wait are shorter than one trip's compute
(`Trips.should_stay_in_version`). Every trip then had age 0 at the server, and about 1 at its office. Overlap is level with the synchronous modes, and cannot be much better:
their servers are already about 86% busy, against its 92%, and 97% with the larger batch.

In the starred run a healthy server was judged slow, and lost its offices for a minute. Its passes took 3 s and its pace remembered 2 s, so the pace swung from 4 to 16 s with the kind
of the last pass. Replaying three runs, the two servers' paces differed by up to 3.7 times. With a memory of two trips (d7becf1) they differed by 2.0.

The servers are the slowest stage: an office computes for 1.1 s a trip, and its link takes 0.2 to 0.3 s. The scenario's ceiling assumes a refresh, so overlap reached about 140% of it.
Against passes from a kept graph, measured alone on the same machine, it reached 82 and 95% with two servers, and 93% with one.

One target is in doubt. On two servers of 3 cores, `cpu-capacity` gave our refreshed trip 0.77 to 0.88 times the speed of stock `transformers` in bf16, in four runs of four.
On one of 6 cores it gave 1.16 times. Each figure times a single trip, and ours go first. Timed again after stock's, ours had 0.92 times, and alternating in one process, 1.03.
Both spend most of their time in the same bf16 products. Page faults are not the cause, and we did not find it.
