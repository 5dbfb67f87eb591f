# The figures of 0.3

**Problem.** Just before the release, most scenarios had never run on this version's code, so a regression in any of them would have gone unseen.
There were two hours for them. Nearly every figure is therefore of one run and seed 1, and seeds differ by about 2 points of a gain. No run's audit found a violation. The release is 85adabe, or 0.2.

## The guards

Each was timed on a fresh, idle machine of 32 cores with AVX2 only. A, B and C were three such machines.

| tokens a second | 3685781f on A | 8d369b31 on B | the release |
|---|---|---|---|
| `fleet`, 400 offices | 45,965 | | 42,391 on A, whose host held back 7% of the cores' time, against 1% |
| 1,000 offices | | 39,560 | 37,541 on B |
| `slow-shard`, slow of clean | 35,509 of 46,677: **76.1%** | 37,064 of 42,823: 86.6% | 35,485 of 46,833 on B: **75.8%** |
| with 2 MiB tensors | 51,192 of 74,649: **68.6%** | | not run |
| `churn`, of clean | 58,718 of 61,743: 95.1% | | not run |

One server made 2,898 tokens a second at 1d74a5b1, on 8 cores of C. In `churn`, updates resumed 1.7 s after a server's kill. Its arms that stall or kill the leader were not run.

**`slow-shard`'s miss is not new.** The 86.6% comes mostly from a slow clean run. On B the tier ran at under half its pace until the slow server was left out, which took 25 s, and 34 s in the release.
That is an eighth to a fifth of the 120 s, and the reconnection costs about 4 s more. The miss with large tensors was not traced. It [was 77%](slow-server.md) on another machine.

`wire` and `links` ran on C at 1d74a5b1, four arms side by side, each on 8 cores of its own with `local.server_cores=3`.
In tokens a second, `wire` made 5,084 overlapped, 795 in lockstep, 203 as textbook, 2,051 as pipelined lockstep, 1,337 overlapped in bf16, and 2,219 on hivemind (uniform 8 bits, six calls).

### `links` missed

It was cut to 0.9M tokens, so that lockstep would end within a quarter of an hour. Time to quality was 150.7 s against 630.9, or **4.2x**, with 99.6% of a gain of 0.341 and no stale drop in 7,033.
Throughput was 5.3x lockstep's. The worst office got **41%** of what its text or link allows, against 50%.
Commit 9381c45, before 0.2, had 7.7x with 1.5M tokens and AVX-512. Overlap is bound by processors and lockstep by links, so a slower processor and a shorter job both lower the ratio.

To tell that from a regression, the overlapped job ran on both versions. A first try gave nothing: a limit of 135 s cut off all six runs. The rest had cores of a busy machine with AVX-512.

| cores | tokens | seed | the release: tokens a second; its own held-out gain | this version | at |
|---|---|---|---|---|---|
| 1 | 0.2M | 1 | 2,100; 0.337, with fewer bits and merges | 1,392; 0.333 | 1d74a5b1 |
| 2 | 0.1M | 1 | 1,514; 0.257 | 1,365; 0.246 | 1d74a5b1 |
| 1 each, side by side, profiled | 0.15M | 2 | 1,457; 0.291 | 1,222; 0.277 | 556db65a |
| 8 | 0.9M | 1 | 10,846; 0.358 | 10,606; 0.360 | 556db65a |

At the scenario's own size the two are level, by one pair, so most of the miss is the processor's and the shorter job's. A loss with AVX2 alone is not ruled out. On few cores this version is slower.

In the profiled pair, a trip took the servers 65 ms of processor against 58, and the offices 24 against 20. No one function explains that. The largest part was the protocol's polling
and its messages between servers, which rose from 3% of the leader's samples to 9%.

## What is learnt

Each job had one core of a busy machine, with `local.server_cores=1`. Those marked * shared four cores with two other jobs.
That first arrangement was a mistake: scoring's threads spun against each other, and a scoring took up to ten minutes. Pin each command, and set `OMP_NUM_THREADS=1`.

| | commit | gain, of the baseline's | notes |
|---|---|---|---|
| `uneven`, overlapped* | 3685781f | 99.7% of 0.367 | Prose 98.9%, code 99.2%, German 100.4%. |
| lockstep, with no shaper | 8d369b31 | 98.8% | 96.0%, 98.6%, 100.9%. |
| `crowd`, 16 offices | 3685781f | **96.1%** of 0.338 | |
| 100 | 1d74a5b1 | **95.9%** of 0.334 | Three seeds at c82a2f0 had 94.3 to 95.6%. |
| 100, servers frozen | 1d74a5b1 | **84.8%** of 0.255 | It [was 86.9 to 89.4%](shared-block-rule.md), on other test rows. The release was not run on these. |
| 100, random weights | 1d74a5b1 | 96.0% of 3.955 | |
| 400 | 1d74a5b1 | | Stopped before its first update, for lack of memory. |
| `late`, a tenth | 8d369b31 | 100.4% | No kind lost anything. |
| a third | 3685781f | 98.6% | Prose lost 0.007 nats. |
| the largest | 8d369b31 | 100.2% | Prose lost 0.002. |
| two groups | 3685781f | 92.2% | German lost 0.100 of 1.020. It took 950 s against 275. |
| a lone office by day | 8d369b31 | | Every office's answers were all right, whichever shift began. |
| a tenth of 100 asleep | 1d74a5b1 | 99.6% of 0.308 | Quality came by 556 s against 279, or **2.0x**, on the core that also restarted every office. Checkpoints were 15 s apart, and only three were scored: at 319 s the gain was 0.262. The missing office was dismissed once the others had ended. |
| `faulty`, a 32nd of the text (the baseline and the first*) | 3685781f | 98.8, 98.9, 98.5, 99.3, 97.6, 99.1 and 99.0% of 0.255 | Stuck, bias, negated, random labels, shifted labels, a fixed contribution, damaged weights. |
| a fifth | 1d74a5b1 | 102.5, 102.6, 103.0 and 101.9% of 0.237 | The first four kinds. In all eleven, that office was named and no other. |
| `delay` | 8d369b31 | 99.8% of 0.206 | Median ages of 13 at the server and **5** at the offices, where the scenario wants 10. |
| `faults`* | 3685781f | 99.2% of 0.410 | 8 rollbacks. A starved server sat out for a while in the clean run. |
| seed 2 | 1d74a5b1 | 99.8% of 0.413 | 3 rollbacks. Some faults of the kinds damage, restore and wipe had not come by the end. |

`soak` ran at 1d74a5b1, cut to its `servers` arm, 12 offices and 1,080 s. Through 4 rollbacks and 22,921 trips, no server grew, and no office by over 0.9%.

Most of `waits` took a tenth to a half longer at 556db65a than at 7285e09, on another day: `plan` 87 s against 64, a start 42 against 32, and a resume 22 against 15.
Other work had one of its three cores during the two plans. In the pairs of `links` above, a start took 3 to 6 s longer than the release's.

Not run again: `tasks`, `long`, `crowd` in lockstep, `faulty` at 400 offices or with honest offices alone, and `delay`'s other corrections.

## Faults in the scenarios

- `late`'s case of sleeping offices ended in a `TypeError`.
- The release's arm of `crowd` dropped `client_layers = "auto"`, which only 0.1 lacks.
- `crowd` judged 16 and 400 offices by 95% and 91%. The targets are 97% and 95%.

## Removed

Commit 94ae7aaf has all of these. No target rests on any of them now, and none was run on this version.

| | why | last figures |
|---|---|---|
| `wide`, `skewed` | `quillmark` and `corner` took their place. | [main-job.md](main-job.md) |
| `full-size`, and its offices that sent noise | The same. `benchmarks.gpu` tries a GPU. | [first-release-figures.md](first-release-figures.md) |
| `deadline` | It answered one question of design. | [figures-before-the-fixes.md](figures-before-the-fixes.md) |
| `busy`, and federated LoRA in `benchmarks/federated/` | It needs phi-1_5 and a dozen cores for hours, which were not to be had. **So this version has no comparison with federated LoRA.** | [busy.md](busy.md) |

## Tables that the manual had until 0.5.0

Here *the release* is 0.2.0.

### `quillmark`: a base model and prose

phi-1_5's shape with random weights, 400 offices, and 16 servers of 8 cores at 1 Gbit/s, on separate machines under the stream shaper. Each row is one audited slice of a job of a billion tokens, on the same servers.
With one layer, the offices shared 14 machines. With deep cuts the 20 largest had 4 cores each, and the others about 1.3.

| | commit | slice | trips a second | days by the tier; by the last office | a server's GiB |
|---|---|---|---|---|---|
| The release | 85adabe | 241 s | 5.7 | 3.9; 4.1 | 10.2 |
| Lockstep, with one layer | 619bcf71 | 234 s | 10.9 | 2.1; 2.1 | 6.6 |
| `client_layers = 1` | 94ae7aaf | 241 s | 15.2 | 1.5; 1.5 | 6.7 |
| That commit's defaults, which chose 1 to 22 layers | 94ae7aaf | 600 s | 30.4 | 0.74; 0.84 | 7.5 |

So one layer has 2.6x the release's pace, against a target of 2.5x. Those deep cuts, which [a merge's cover](merge-cover.md) now rules out as a default, have 5.3x, and **2.8x** lockstep's, where the target is 4x. The days leave out replacing names, which offices do while they train.

[Deep cuts learn less from a token](../docs/benchmarks.md#what-is-learnt), and may need 1.2 to 1.4 times the tokens of one layer. Charged for that, the lead over the release is **3.8** to 4.4x against a target of 4x, and the days are **1.0 to 1.2** against 1.

In another slice at defaults, a server was killed and restarted. The tier **rolled back 3,217 trips,** updated again after 8 s, and had that server back after 50 s. In all it lost 147 s.
The [journal](real-size.md) says what binds.

### `corner`: real weights

Commit d87dd111 and the release ran [alternately](corner.md) at their defaults, which give so short a job one layer. Every run was audited. Figures are medians, with their ranges.

| | the release | this version |
|---|---|---|
| Two servers, 24 offices and random weights, on 32 idle cores with AVX2 only, three runs each: trips a second | 0.41 (0.40 to 0.42) | 0.76 (0.70 to 0.82) |
| One server of 5 cores, four offices and real weights, on a busy machine, four runs each: trips a second | 0.44 (0.26 to 0.49) | 0.43 (0.27 to 0.63) |
| its export's gain | 0.195 (0.160 to 0.202) | 0.197 (0.152 to 0.215) |

So on one small server, **no gain has been shown.** The first row's runs probably had a lag, which so short a job no longer gets, and were not repeated without it.

### `waits`: everything besides training

Seconds on 3 cores of a busy machine, under the stream shaper, with pythia-14m unless a row says otherwise. One run each, at commit 556db65a.

| | usual size | ten times it |
|---|---|---|
| `plan` for 16 and 160 offices | 87 | 179 |
| `preview` of 2 and 20 MB, names kept | 8 | 37 |
| `check` of the same | 10 | 34 |
| `preview` and `check` of 40 kB, with pseudonyms | 15, 17 | |
| `run` until training begins at 16 offices, new and resumed | 42, 22 | |
| `export` of pythia-14m and SmolLM2-135M, as an adapter | 6 | 9 |
| merged | 7 | 13 |
