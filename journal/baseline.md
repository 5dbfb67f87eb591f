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
| `baseline-v1`, again | 5,035, 5,325, 5,698 | 82, 78, 78 | 1,290, 1,223, 1,163 | 4.011, 4.009, 4.010 |
| ac0952a | 13,461, 13,660, 13,660 | 39, 39, 38 | 457, 449, 439 | 3.997, 3.996, 3.996 |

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

That case was not taken again. A server that keeps graphs no longer runs ahead (`refresh-cost.md`), but a narrow model keeps none.

## The headline fell from 11x to 8x

The first release took 89, 95 and 99 s to quality, against lockstep's 982, 1,121 and 1,268. The next took 84, 88 and 97 s, against
687, 722 and 847. Lockstep gained more, probably from restarting BBR when it paces a light flow too slowly (`scale.md`), since it
waits for the slowest office. Against a lockstep with no packet loss the lead stayed at 5.6x. A baseline gets every optimisation, so 8x it is.

On an idle machine without AVX-512, `links` cut to 400,000 tokens, three alternating runs:

| | tokens/s | wall seconds | held-out loss, from 4.230 |
|---|---|---|---|
| The first release (fec9534) | 10,430, 9,963, 10,671 | 63, 65, 64 | 3.985, 3.986, 3.982 |
| 3f0c142 | 13,406, 13,193, 13,057 | 47, 48, 49 | 3.982, 3.981, 3.982 |

## Which commit each figure is from

Lockstep in `links` and the runs of `wire` are from 2fc3889, and the overlapped `links` runs from 91613fc. The source changed once after that,
in how a failed SQLite keeper is replaced (`registry.md`). The fleet's figures are in `scale.md`, and those of `delay` and `uneven` in `staleness.md`
and `data-plan.md`, each with its commit.
