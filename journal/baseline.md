# The baseline, and the headline figure

## `baseline-v1`

Commit 1e779f9. It ran the main job from start to finish: pythia-14m, 16 offices and 2 servers on shaped
links, with an export. Its first whole `links` run, on a busy machine, made 9,367 tokens/s in 180 s and took the
offices' held-out loss from 4.230 to 3.946. It has a fault that was found later: torch's fp32 attention gave it
wrong gradients on this model (split.md), so it also learns less.

`links` cut to 300,000 tokens, three alternating runs on an otherwise idle 32-core EPYC without AVX-512:

| | tokens/s | wall seconds | CPU seconds | held-out loss, from 4.230 |
|---|---|---|---|---|
| `baseline-v1` | 5,760, 5,431, 4,256 | 78, 76, 94 | 1,178, 1,210, 1,424 | 4.005, 4.012, 4.008 |
| adff961 | 10,108, 9,504, 10,786 | 48, 52, 48 | 457, 444, 448 | 3.992, 3.993, 3.994 |

The gain is lanes (lanes.md) and the kernels (refresh-cost.md). Servers are still the bottleneck on that processor.

## Why lockstep is slower than on paper

Two round trips of the farthest office make a version of about 0.65 s. Lockstep took 1.5 s. A tensor is about seven
packets, a version sends about 450, and it waits for the unluckiest: one lost packet at the end of a message costs
round trips to repair. The traces also showed some offices' trips taking half as long again as their round trip, which
looks like BBR pacing a flow that is mostly idle. We did not confirm that.

That is what those links do, but it flatters overlap. So the benchmarks page also gives the speed-up over a lockstep
whose links lose nothing, while overlap's still do.

## Where the default loses

With pythia-14m, 8 offices, short round trips and two small servers, overlap took 21.5 s and lockstep 17.5 s (one run
each, `benchmarks/studies/plan_check.py CORPUS servers`). There was no waiting to remove, and refresh adds two m(h) to
each trip, which on a tiny model with a large vocabulary doubles its cost. A busy server should stop running ahead, so that
most gradients return within their own version. It runs ahead whenever it has no backward pass ready, which is too often.

## Which commit each headline figure is from

Lockstep and the other baselines ran at 2bc42ee, and the overlapped `links` and `wire` runs at 035f122. Two fixes came after:
a checkpoint keeps the rounded client block (window.md), and a lock around building a model. The figures were not taken again.

In `links` the servers were only about 55% busy, and a gradient waited some 200 ms for its seat. A version is a chain:
seats, one backward pass with its m(h), then the step, about 115 ms in all. That chain, not the links, is what to shorten next.
