# The codec: how many bits, and at what cost in time

## The problem

An office's upload is the slowest stage, so the bits of tensors 1 and 3 are the job's speed. Bits also
cost gain, and gain is time: in the runs below, twice the tokens gave 13% more gain, so 1% of the gain
is worth about 6% of the tokens. One upload bit in eight (12%) pays only if it costs under 2%.

## Bits

`benchmarks/studies/trade_offs.py`, the whole head, 128 tokens. pythia-14m: 16 clients, 732 versions,
rate 5e-4, delay 5. SmolLM2-135M in bf16: 8 clients, 100 versions, rate 1e-3, delay 10. Each figure is
the share of the same run's gain on an fp32 wire, over three seeds unless marked. One pythia run
varies by about 0.8%, so its differences under 1% are mostly noise.

| bits, with refresh | upload | pythia (0.252 nats) | SmolLM2 (0.175 nats) |
|---|---|---|---|
| 6/6/4/4, the starting point | 10 | 99.3 | |
| 5/2/4/4, and 5/1/4/4 | 9 | 100.0, 99.7 | |
| 4/4/4/4 | 8 | 99.5 (six seeds) | 99.6 |
| 4/2/4/4 | 8 | 99.7 | |
| 5/2/3/3 | 8 | 99.2 | 98.7 |
| 4/2/3/3 | 7 | 98.3 | 98.5 |
| 3/2/4/4 | 7 | 96.6 | |
| 3/2/3/3 | 6 | 95.7 | 98.5 |
| 4/2/2/2 | 6 | 95.4 | 95.4 |
| 3/2/2/2 | 5 | 92.4 | 94.7 |
| 6/2/3/4, 6/2/2/4, 6/2/1/4 | 9, 8, 7 | 98.9, 96.1, 83.5 | |

| bits, lockstep | all four | pythia (0.258 nats, six seeds) | SmolLM2 (0.175 nats) |
|---|---|---|---|
| 6/6/4/4 | 20 | 99.9 | |
| 5/4/4/3 | 16 | 99.6 | |
| 4/4/4/4 | 16 | 99.2 | 99.4 |
| 5/4/3/3 | 15 | 98.8 (three seeds) | 98.8 |
| 4/4/4/3 | 15 | 99.1 | 99.6 |
| **4/4/4/2** | 14 | 98.7 | 99.7 |
| 4/3/4/2 | 13 | 98.8 | 98.5 |
| 3/3/2/2 | 10 | | 94.2 |

Seven upload bits about break even, and six lose. Lockstep waits for all four tensors in turn, so it takes 4/4/4/2.

The first defaults (0dba45e) were 5/3/3/3 with refresh and 5/6/3/3 without. But tensor 2 does not need 6 bits
without a refresh: once each channel's mean is off, 4 are enough.

## The download

Overlap then took 4/4/4/4, on the wrong guess that the download is free up to the size of the upload. On a link that is
full both ways, a smaller download speeds the upload up. One run each of `wire` gave 6,490 tokens a second at 4/4/4/4, 6,716 at 4/2/4/4
and 6,756 at 4/4/4/2. So we ran the study again at d934f21, with four seeds of pythia, and three of SmolLM2 on 192 held-out sequences.

| bits, with refresh | download | pythia (0.267 nats) | SmolLM2 (0.174 nats) |
|---|---|---|---|
| 4/4/4/4 | 8 | 98.8 | 99.5 |
| **4/4/4/2** | 6 | 98.8 | 99.6 |
| 4/2/4/4 | 6 | 99.2 | 99.3 |
| 4/2/4/3 | 5 | 98.7 | 99.1 |
| 4/2/4/2 | 4 | 98.9 | 99.4 |
| 4/1/4/3 | 4 | 98.5 | 99.4 |

A mean is good to about 0.25, so no row is clearly worse than the first. Both modes take 4/4/4/2. A coarser tensor 2
would cost no gain either, but it forces a refresh on every pass, even at age 0 on a busy server.

Tensor 4 trains only the client block, whose loss could hide behind the server's gain. With the server frozen
(`--server-scale 0 --versions 375`, pythia), 2 bits kept 99.1% of what 4 bits gained, and were lower at all four seeds.

## Why a step is longer than its upload

`wire` with the built-in model, 80 s, one run each: an office's step over its slowest stage.

| | median | worst | tokens/s |
|---|---|---|---|
| 4/4/4/4 | 1.18, 1.18 | 1.46, 1.38 | 6,486, 6,495 |
| That, with a window of 11 | 1.14 | 1.41 | 6,545 |
| That, with no packet loss | 1.09 | 1.12 | 7,186 |
| 4/2/4/4 | 1.15 | 1.41 | 6,716 |
| **4/4/4/2** | 1.16, 1.15 | 1.32, 1.40 | 6,756, 6,783 |
| Plain TCP, flooding both ways at once | 1.07 | 1.26 | |

We had blamed checkpoints, which are about 4% of the bytes. It is mostly loss: the stage is timed with the other direction idle,
and with both full, a lost packet takes a queue's delay longer to repair. Even plain TCP then misses 1.15x on the worst link.
So the download is not free up to the size of the upload, as we had assumed.

## Side information

At width 128 the levels are 8,192 bytes. Scales, means and spreads in fp32 would add 1,536. One byte each,
on a grid whose range is in the header, adds 408 with the header (140 for gradients). The encoder
subtracts the mean as rounded, so that rounding costs nothing. Long rows count for less in the
statistics, or one huge first token would set them. The rotation is a product of two Hartley matrices:
it exists for every width and is its own inverse.

Tensor 1 also carries 548 bytes for its [long rows](massive-activations.md).

A contribution is coded the same way in 4 bits: 17 KB for pythia's client block, against 131 KB. Every
coded run above includes that, and the fp16 block going down.

## Time

`benchmarks/studies/codec_speed.py`, one core of a busy AMD EPYC. Milliseconds for a server's share of a
trip: decode 1 and 3, encode 2 and 4.

| tensor | torch (0dba45e, and still the path for GPUs) | C |
|---|---|---|
| 128 × 128, alone | 1.78 | 0.25 |
| 128 × 128, eight at once | 0.87 | 0.23 |
| 128 × 576 | 3.3 | 1.0 |
| 512 × 2,048 | 47 | 22 |

A small model's micro-batch takes about 5 ms, so torch's cost for each of a hundred small operations
would have been a sixth to a third of the tier. The C kernel rotates sixteen rows at once, one in each
vector lane. A test holds the two to the same payloads, and the codec's tests, fuzzing included, ran
clean under the address and undefined-behaviour sanitisers. The GPU path was not timed here.
