# The comparison with hivemind

hivemind 1.1.12 has remote trainable layers, concurrent calls and compression, so a team could build overlapped
split training on it in a page of code. We did, in `benchmarks/peer/node.py`, to learn what splitlap adds.

All figures are single runs of the `wire` scenario at seed 1: pythia-14m, 16 clients, 2 servers, and links of
0.31-0.78 Mbit/s under the packet shaper. They ran on 16 cores of a virtual machine that other work kept busy
(load average 23-48), so a figure that needs processor time may be low.

## Making it fair

The peer has our model, split, LoRA rank, text and links. Its connections use BBR, the machine's default. Relays
and port mapping are off, and its namespaces reach only each other. It is timed only after 20 s of warm-up. It saves
nothing, and never averages its two servers or its 16 client blocks. splitlap does all of that inside its time.

## Its codecs and concurrency

`python -m benchmarks wire --corpus FILE --out DIR --set train.max_seconds=60 --only 'hivemind-*'`

| codec | calls a client | tokens/s | training loss, first fifth | last fifth |
|---|---|---|---|---|
| uniform 8-bit | 6 | **2,466** | 4.61 | 4.41 |
| quantile 8-bit | 6 | 2,059 | 4.49 | 4.37 |
| blockwise 8-bit | 1 | 1,013 | 4.43 | 4.25 |
| blockwise 8-bit | 2 | 1,389 | 4.43 | 4.26 |
| blockwise 8-bit | 3 | 2,042 | 4.43 | 4.22 |
| blockwise 8-bit | 6 | 2,125 | 4.44 | 4.33 |
| blockwise 8-bit | 12 | 2,010 | 4.45 | 4.88 |
| float16 | 6 | 1,331 | 4.44 | 4.37 |

We did not time uncompressed fp32. The three 8-bit codecs send the same 17.4 kB a tensor, so their speeds probably
differ by processor time, and on an idle machine all three would approach the links' limit. With no training, on
32 sequences, the split model's loss was 4.443, as unsplit. Blockwise made it 4.446, quantile 4.516 and uniform 4.643.
We compare with the fastest, although it is the least accurate.

## The result

| system | upload a step | the links allow | measured |
|---|---|---|---|
| hivemind, uniform 8-bit, 6 calls | 52.3 kB | 2,580 tokens/s | 2,466 (96%) |
| splitlap, 180 s | 16.9 kB | 7,971 tokens/s | 6,155 (77%) |

splitlap is 2.5 times as fast, and all of that is bytes. hivemind's server keeps nothing between the two calls, so
the activation goes up again with the gradient: three tensors of 8 bits against our two of 4. Its overlap is at
least as good as ours. It fills its links better, with nothing else to send and no start or end in its time.
An earlier splitlap run made only 3,142 tokens/s, when the load average passed 80.

Its concurrency costs learning, since nothing bounds or corrects staleness. Six calls ended at a higher loss than
three, and with twelve the loss rose. These are short runs and training losses: they show a direction only.

## What went wrong

- The first peer used hivemind's default of an optimizer step after every call, at our rate, with no clipping or
  warm-up. It was as fast (2,402 tokens/s), but its loss went to 38. It now has our batch, clipping and warm-up, a
  smaller client step, and eager attention, whose gradients are exact on this model. We changed them all at once.
- hivemind's 8-bit codecs raise a `TypeError` on NumPy 2.4, so its environment pins an older one.
- We expected `wire` to be bound by its links on any machine. The lockstep baselines are. Async does five times their
  work, and on four contended server cores it made 2,242 tokens/s, less than hivemind.
