# The cost of refresh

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
| chunks through oneDNN, fp32 (kept, for `fp32` and where the kernel cannot run) | 47 |
| chunks, bf16 | 27 |
| **`head.c`: bf16 products, fp32 sums, one sweep** | 10-13 |

We expected the flash attention kernel to win, and it was hardly better than chunks. torch gives fp32 products
to MKL, which reached 46-56 GFLOP/s here where oneDNN reached 108-173. The kernel reaches 230-330 on five models'
heads, and takes 2.5 ms on 8 cores.

| error of g against fp32, 512 tokens | pythia-14m | pythia-70m | distilgpt2 | SmolLM2-135M | phi-1_5 |
|---|---|---|---|---|---|
| bf16, W as it is | 0.4% | 2.7% | 1.1% | 0.5% | 0.3% |
| **bf16, mean row subtracted (the kernel)** | 0.5% | 0.6% | 0.2% | 0.8% | 0.2% |
| the same, logits rounded to bf16 (torch's chunks) | 0.9% | 1.1% | 0.7% | 1.2% | 0.8% |
| h centred as well | 0.4% | 0.2% | 0.2% | 0.6% | 0.2% |
| int8 logits, simulated | 2.1% | 5.3% | 23% | 5.6% | 2.7% |

The kernel changed the mean loss by at most 0.0012 nats. Centring h needs another sweep over W, for little. With
W whitened and rotated, simulated int8 came down to 1.1-1.3% on pythia-14m and SmolLM2. It could halve the
time of the products, and has not been built.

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
