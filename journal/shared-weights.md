# One copy of the frozen weights, and passes that share the cores

## The problem

Each lane of phi-1_5 had 2.4 GiB of its own, so 8 cores had only two lanes, and 29% of their cycles were threads waiting for each other. An 8B model would have taken 14 GiB a lane.

Times are from shared AMD EPYC virtual machines (Zen 5), whose speed moved by half within the hour. Compare only within a row or a table.

## Memory

| phi-1_5, each step by itself, one run | peak after loading, MiB | loading on 4 cores, s |
|---|---|---|
| One lane, as it was | 3,032 | 18.3 |
| Four lanes whose modules are copies, and whose tensors are not | 3,032 | 19.4 |
| **And one int8 copy for both directions**, laid out in C (cbc2fe0) | 1,927 | 7.1 |

int8 needs a Hadamard transform along the summed axis, and a unit for each output, so each direction had its own bytes. Now a weight is mixed on both sides.
Going backward, its units are applied to the gradient before that is rounded, and its tiles are turned in the cache. Rows are first made equally long, so that a long one does not spread its rounding.

| on two passages of 512 tokens | two copies | one |
|---|---|---|
| phi-1_5: divergence from fp32, nats | 0.00093, 0.00081 | 0.00092, 0.00086 |
| Its gradient's error | 4.7%, 5.3% | 4.8%, 5.3% |
| distilgpt2's | 4.7%, 4.8% | 4.5%, 5.1% |

The price is up to 5% of a forward product's time, for unmixing its outputs. We did not build a backward pass with no mixing, which would meet the gradient's outliers bare.

A Llama of 8B's shape now loads to 10.0 GiB, with a peak of 10.5, in 45 s on two cores. Its weights were zeros and its probes were made to pass, so that shows only the memory. In int16 it would take 6.3 GiB more.

## Who gets the cores

With 4 cores, one lane took 2,481 to 2,677 ms a trip, and four took 2,074 to 2,509. But narrow lanes stand idle when a version has few trips.

| one server of 4 cores and 4 lanes, 4 offices, a batch of 2, one run each | trips/s |
|---|---|
| A pass takes its share as it begins, by the most lanes lately in use (c0c989e) | 0.26 |
| **A pass takes its share at each layer** (e93fc32) | 0.58 |

The machine was quicker in the second run, perhaps by a third. The first rule failed twice:

- A burst of four passes left the next sixteen on one core each, and the end of every version ran on half of the cores.
- At the real size, the network took 0.3 of a core. A server then counted 7 cores as its own, and 7 // 4 gave each lane one. Now shares may differ by one, and a server keeps a core unless others take half of it.

We kept four lanes even for 32 cores, by arithmetic alone: the default budget holds seven graphs, and some must wait for their offices.
A trip of 4,096 tokens has eight times the graph, so it takes the room of as many lanes as it needs.

Nine nodes of SmolLM2-135M on three cores ([shared-cores.md](shared-cores.md)) made 1.26 and 1.42 trips/s before, and 1.48 and 1.62 at c0c989e. With `--cores 1` they made 1.14 and 1.92.
That spread is too wide to judge by. On a quieter host the final code made 3.78 and 3.48, against 3.96 and 3.82 with `--cores 1`: a gap of 7%. The offices kept their names, and we did not run the old code there.

## The heap

A rare order of tensors finds no hole that fits, and the heap then stayed larger for good. A lane now hands the free pages back once a minute.

| 16 heaps under a steady load: the least memory in minute 6, over minute 2's | mean | worst |
|---|---|---|
| Never trimmed | 1.064 | 1.212 |
| **Trimmed each minute** | 1.003 | 1.014 |

So no rise lasts, but the peak still takes rare steps, and its test is still expected to fail. Only mapping every tensor afresh, which [cost an office half as much time again](memory.md), or an allocator of our own would end those.
Huge pages for the heap gained nothing that we could see.

## Checkpoints in the budget

[An earlier try](bugs/memory.md) refused valid jobs. Now three checkpoints come off `server.memory_mib`, which is 490 MiB for phi-1_5, but never its last 128 trips. A server says by how much they then exceed it.
Further copies, while it checks or lends older checkpoints, were not counted until [later](checkpoints-in-memory.md). We did not raise the default, since `compare` would take a stored run for another job's.
A server of four lanes peaked at 7.4 GiB with a batch of 8, over two minutes.
