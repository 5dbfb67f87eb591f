# The figures of 0.1

This was `docs/benchmarks.md` at the first release. Those that were not taken again stand only here.

## `links`: time to quality

pythia-14m, 16 offices, 2 servers of 8 cores and 1.5M tokens, under the packet shaper on one 32-core machine.
The overlapped runs had it nearly to themselves. The lockstep runs, which mostly wait, shared it with each other
and with those of `wire`. [The plot](links.png) is seed 1, and its early points are [estimates](../docs/compare.md).

| | seed 1 | seed 2 | seed 3 | target |
|---|---|---|---|---|
| Overlapped: seconds to quality | 70 | 73 | 84 | |
| Lockstep | 612 | 660 | 717 | |
| Speed-up | 8.8x | 9.0x | 8.5x | 4x |
| Lockstep with no packet loss, at commit be18ce3 | 452 | 452 | 480 | |
| Speed-up over that, with loss on our side only | 6.5x | 6.2x | 5.7x | |
| Gain kept at equal tokens, of 0.28 nats | 100.8% | 98.8% | 98.7% | 98% |
| Stale drops | 0.1% | 0.1% | under 0.1% | under 1% |
| Worst office, of its data share or its link | **49%** | 57% | 60% | 50% |

Over a quarter of lockstep's time is packet loss, since each version waits for its unluckiest office. The row without it is
`--only sync --set local.loss_percent=0`. In seed 3 the overlapped job needed 1% more tokens, so its time is that of a second, longer run.

With `--set local.server_cores=1` (three seeds, twice each, on 8-core machines), the servers are the bottleneck. Refresh then takes 203 s (132 to 285)
to reach pipelined sync's quality, which takes 689 s. `precondition` takes 197 s (144 to 253), but needs 30% more text. The 3% between them is within the noise.
With small servers and round trips of a few milliseconds there is no waiting to remove, and lockstep can be faster than either.

## `wire`: tensors that take as long as at full size

As `links`, with link rates divided by 64, equal data and 180 s. It understates an office's compute, and the packets that
a tensor can lose. The first column is one run of each on the 32-core machine. The last is from 8-core machines with servers of 2 cores, at commit be18ce3.

| | tokens/s | overlap's lead | target | the lead in three seeds |
|---|---|---|---|---|
| Overlapped | 7,539 | | | |
| Lockstep | 1,524 | 4.9x | 4x | 5.1 to 5.3x, or 3.0 to 3.3x over a whole epoch |
| Textbook | 539 | 14.0x | 10x | 13.6 to 14.1x, or 8.7 to 9.1x over a whole epoch |
| hivemind | 2,495 | 3.0x | 2x | |
| Pipelined sync | | | | 5.1 to 5.2x |
| Pipelined sync with six times the batch | | | | 1.7 to 1.8x |

At that commit, overlap alone, in bf16, gives 3.3x. Compression alone, in lockstep, gives 2.7x. The lead over hivemind is nearly all in bytes sent.

The median office's step is 1.04 to 1.05x its slowest stage. The worst office's is 1.14x, 1.14x and **1.20x** in the three seeds (two runs each), against a target
of 1.15x. With no loss it was 1.06x at be18ce3: a lost packet holds up all six trips for a round trip.

## `delay`, `uneven` and `faults`: what is learnt

Three seeds, each run on its own 8-core machine, so servers had 3 to 6 cores. Targets are for the mean. Rows marked † are from commit be18ce3.

| | mean (range) | target |
|---|---|---|
| `delay` (SmolLM2-135M, median age 14, K = 16): gain kept with refresh | 99.5% (98.3 to 100.2) | 98% |
| with `precondition` † | 78% (64 to 86) | |
| with `none` † | diverges in two seeds, and keeps 18% in one | |
| with `none` and no bound † | diverges | |
| with refresh, and only the client block training | 98.1% (97.0 to 98.9, two runs a seed) | 98% |
| `uneven` (skew 1.2; prose, code and German): async, of pooled training's gain | 95.2% (93.5 to 96.3, two runs a seed) | 95% |
| lockstep | 97.6% (96.1 to 99.1) | 95% |
| the worst kind of text in any run | 87% | 80% |
| `faults` (an epoch of 655,000 tokens with 20 random faults, or 19 in one seed), of a clean run's gain † | 99.8% (98.9 to 101.0) | 98% |

## `fleet`, `slow-shard` and `churn`: 400 offices on 16 servers

```sh
.venv/bin/python -m benchmarks.apart --help    # the same scenarios on separate machines
```

One core for each server, on 16 machines, with the offices on 6 more. Office links there used the stream shaper,
which only imitates loss, and links between servers were not shaped. Rows are single runs unless marked.

| | separate machines | one machine of 32 cores, packet shaper | target |
|---|---|---|---|
| `fleet`, tokens/s | 216,900 (three runs, 213,100 to 230,100) | 136,300 | |
| of the tier's capacity, which is 1.5x stock `transformers` | **71% (68 to 73)** | **67%** | 85% |
| 1,000 offices | **67%** | **42%** | 85% |
| 16 servers over one, which has all 400 offices to serve | 25x, over a slow core | 14.6x | 13x |
| over pipelined sync | 5.2x | 5.4x | 0.95x |
| `slow-shard`: held bytes | within the budget | | within |
| growth of RSS in the last third | 1%, or **4 to 9%** with 2 MiB tensors | | flat |
| of clean throughput, with a slow follower (two runs) | 88 and 89% | | 85% |
| with a slow leader (three runs) | **81 to 83%** | | 85% |
| with 2 MiB tensors: a slow follower (not audited), and a slow leader | 91%, **83%** | | 85% |
| `churn` for 6 minutes, of clean throughput | 91% | | 80% |
| from accepting a step to applying it: median, and slowest 1% | 1.4 s, 15.1 s | | |

A one-core server spends 18% of that core outside its passes. With small passes and the run's start and end, that makes a ceiling of
about 75%. On one machine the offices fill the other 16 cores. A slow leader must finish its accepted trips while it leads. With 2 MiB tensors a server's heap grows
by about a tenth in two minutes, also with no fault, and we have not seen where that ends. The slowest 1% of `churn`'s steps are those that a rollback undid.

| seconds until updates resume, one trial each | first office | last of 400 | target |
|---|---|---|---|
| A server is killed in `churn` | 1.2 | | 10 |
| The leader is killed | 3.2 | 5.7 | 10 |
| The leader pauses | 7.6 | 17.2 | 20 |
| Two followers are cut apart | 8.9 | 14.2 | 20 |
| The leader's machine is cut off | 8.2 | 14.8 | 20 |
| All servers lose power, with up to 31 s for the runner to start them | 31.8 | 36.5 | |

## `full-size`: microsoft/phi-1_5 at 512 tokens

**There is no GPU figure: the CUDA path has never run on a GPU.** On CPUs, with the real weights, 4 offices and 2 servers of 8 cores on
the 32-core machine, one run each:

| | measured | target |
|---|---|---|
| An office's peak memory, and its compute for a trip on 4 cores | 1,205 MiB, 0.38 s | 2 GiB |
| Overlapped against lockstep, in tokens/s | 521 against 507 | |
| Capacity, from kept graphs | 763 tokens/s, or 2.2x stock `transformers` in bf16 | 1x |
| Overlapped, of that ceiling | **68%** | 85% |

The servers are the bottleneck here. They keep each trip's graph (1.1 GiB) and finish it within its version, so both modes run at one speed.
A version has only two trips for each server, which also waits for an office's answer and for the step. On paper, that makes a ceiling of about 70%.
Another program shared four of the offices' cores during these runs.

### `quillmark`: the whole cooperative on CPUs

the main job is the cooperative that splitlap is sized for. This is its job for ten minutes, with random weights of phi-1_5's shape: 400 real offices with skew 0.7 on 12 machines, and 16 servers
on machines of 8 cores capped at 1 Gbit/s. Offices have one core each and the stream shaper. It runs with `python -m benchmarks.apart`. One run each, with clean audits:

| | overlapped | lockstep |
|---|---|---|
| Tokens/s | 6,220 | 5,380 |
| Of the tier's capacity, which is 7,410 tokens/s | 84% | 73% |
| Days for a billion tokens at that rate | 1.9 | 2.1 |
| A server's peak memory | 10.8 GiB | 11.0 GiB |

The first evaluation takes 80 s, before training begins, and the last as long.

### Projection: a billion tokens at the main job

The servers' bound is the rate above. The link's is arithmetic: 1.95 million
micro-batches, skew 0.7, and the largest office (5.8% of the text) on the worst link, 20 Mbit/s and 300 ms, with 0.3 s of
compute. A job takes the longer of its two bounds.

| days | bound by 16 servers of 8 cores | bound by the largest office's link | on CPUs | on GPUs that keep up |
|---|---|---|---|---|
| textbook | at least 2.1 | 5.7 | 5.7 | 5.7 |
| lockstep | 2.1 | 2.2, or 2.0 with drafts | 2.2 | 2.0 |
| overlapped | 1.9 | 0.6 | 1.9 | 0.6 |

To keep up, a GPU server must do 2.5 micro-batches a second. The link's bound assumes no loss, which
[can double](../docs/local-runs.md#links) that office's step.

## `waits`: everything besides training

Each row calls the `splitlap` command, on virtual machines of 8 cores under the stream shaper. Like runs there
differ by up to a half. A range is two runs, and the rest are single. Memory is the peak of all the command's processes.

| | usual size | ten times it |
|---|---|---|
| `run`, until training has begun with every office in: 16 offices of pythia-14m | 7.3 s, 1.8 GiB | |
| 40 and 400 offices of `fleet`'s model | 6 to 8 s, 2.4 GiB | 27 to 33 s, 18 GiB |
| the same, resumed | 6 to 7 s, 2.5 GiB | 33 to 47 s, 18 GiB |
| one office with 100 MB and 1 GB of text, on 4 cores | 11 to 18 s, 882 MiB | 89 to 122 s, 762 MiB |
| `export` of pythia-14m and SmolLM2-135M, as an adapter | 3.2 s, 418 MiB | 3.9 s, 498 MiB |
| merged | 3.9 s, 480 MiB | 5.3 s, 1.2 GiB |
| `status` after 12,000 and 120,000 micro-batches | 0.4 s, 45 MiB | 0.4 s, 43 MiB |
| `audit` | 0.5 s, 40 MiB | 1.6 s, 47 MiB |
| `compare`'s scoring and report, for `fleet`'s model | 16 s, 488 MiB | 104 s, 495 MiB |

The text is the corpus repeated, so real text of that size has more new words and is slower. phi-1_5 exports in 3.1 s and 0.6 GiB, or merged in 24 s and 8.4 GiB.
It and SmolLM2 had random weights. With a checkpoint every 30 s or every 3 s, 16 offices of pythia-14m had 101 to 102% of the throughput with none.

## `soak`: 30 minutes of disconnects

`fleet`'s model, 75 offices and 3 servers on one virtual machine of 8 cores, under the stream shaper. A quarter of the
offices lose their connections every 10 s, and two are killed every 30 s. Growth is from minutes 5-10 to minutes 25-30.

| | faults at offices, one run | and a server killed every 5 minutes, three runs | target |
|---|---|---|---|
| Micro-batches saved, with a clean audit | 1,056,000 | 756,000 to 1,000,000 | |
| Most growth of a server's memory | 0.5% | 0.6 to 0.8% | under 5% |
| of an office's | 0.3% | 0.3% | under 5% |
| of a node's disk, but for its log | 1 MiB | 1 MiB | |
| Largest event log, which is then compressed | 64 MiB | 64 MiB | |

## Against `baseline-v1`

`links` cut to 300,000 tokens at commit be18ce3, three alternating runs on an idle 32-core EPYC without AVX-512 BF16:
13,570 tokens/s (13,550 to 13,890) against 4,470 (4,260 to 4,500), or 3.0x, on a quarter of the processor time.
