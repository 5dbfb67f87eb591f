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
| `baseline-v1`, a third time | 4,258, 4,465, 4,498 | 97, 89, 91 | 1,491, 1,462, 1,467 | 4.008, 4.008, 4.008 |
| 47701df | 13,573, 13,887, 13,551 | 39, 40, 40 | 364, 352, 354 | 4.001, 3.999, 3.997 |

Each pair had its own machine. The gain is lanes (lanes.md) and the kernels (refresh-cost.md). Servers are still the bottleneck on that processor.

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

## And rose to 10x

With drafts, shorter holds and the paced transport, the overlapped runs take 60, 69 and 66 s. Lockstep got the drafts and the transport too, and takes 617, 592 and 712 s.
The machine's speed drifted by two fifths within the hour. Seeds 1 and 2 made 26,700 and 26,900 tokens/s while it was quick, and 24,800 and 24,500 in the published runs.

## Which commit each figure is from

`links`, `wire` beside hivemind, `fleet` on one machine and `full-size` are from 19f6fd3. The other seeds of `wire` are in `transport.md`, and the runs on separate machines in `scale.md`.
`delay`, `uneven` and `faults` ran just after lockstep was given drafts, with the int16 layers. The plan's accuracy is from c2a5b1c, which left out the two cases with SmolLM2. Those were within 20% before the int16 layers.
