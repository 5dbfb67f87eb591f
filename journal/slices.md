# Timing the 1.3B job in slices

## The problem

The main job takes days, so only a slice of it can be timed. The runner for separate machines could not give an audited one at the real size:

- It compressed whole checkpoints into each machine's logs at about 1 MB/s, since the audit accepts a record only from a whole, verified copy.
- The random model, 2.7 GB, lay in the folder that goes to every machine.
- Its seconds ran from the start, so loading and the first scoring took an unknown part of them.

## What we chose

| matter | choice | turned down |
|---|---|---|
| The audit | Each machine verifies its own copies and packs their records. `gather` runs the product's audit on those. A machine's archive of a small run is 10 kB. | Letting the product's audit accept a record alone, which would weaken it for users. |
| The model | Each machine writes it, from random integers that pick among 256 normal quantiles. It takes 31 s, and loads in int8 as phi-1_5 does. | torch's normal draws, whose rounding may differ with the instruction set. |
| The slice | From the end of the first scoring to the stop, by the servers' logs, less the trips that a rollback undid. | Quantiles of the trips, which do not know where the scoring ends. |
| The release | The same runner under the release's python. Three calls differ. | A copy of the runner for each version. |
| The last office | The slowest for its size, among the largest and those that are due 50 trips in the slice. | All offices: the smallest of 400 is due about three, and may have none. |
| `corner`'s length | Equal seconds. | Equal tokens, with which a version four times as quick would only fill and drain its pipeline. |

## `corner`

These runs had idle machines of 32 cores, which could not download phi-1_5. So they used its shape with random weights, and have no gain. The release ran from its own tree with this `benchmarks/`. Every run with a pace passed its audit.

| machine | commit | trips a second | lanes busy | first update |
|---|---|---|---|---|
| The first: 120 s, three runs each, alternately | Release 0.2 | 0.392 (0.333 to 0.401) | 53 to 78% | 85 to 102 s |
| | 14790e9, after the fixes | 0.386 (0.383 to 0.392) | 56 to 75% | 93 s |
| The second: 90 s, one run each | 351a88e, with no lag | 0.236 | 42% | 123 s |
| | with a lag of 2 | 0.296 | 99% | 134 s |
| | 81419f9, with four lanes and a lag of 2 | None: it saved 15 trips, and scoring took 80 s | | |

Three more runs on the second were ended after 400 s: both commits at a batch of 16, and 81419f9 with no lag. That commit left cores idle at small batches, which e93fc32 addresses.

We had expected 1.09 of the release, as on Zen 5. The second machine was a Zen 3 with only AVX2. We did not record the first one's processor, or run the release on the second, so **the two machines' rows cannot be compared,**
and a slowdown under AVX2 is not ruled out. At such a pace a slice has only 16 to 36 trips. The busy share comes from one second in five, which is why it varies so much at one pace.

A third machine, also a Zen 3, then ran the release and 2eb058a alternately, three times each for 120 s. Every audit was clean.

| | trips a second | trips saved | mean age | first update | a server's MiB |
|---|---|---|---|---|---|
| Release 0.2 | 0.395 (0.346 to 0.401) | 51 to 56 | 0.05 | 90 s | 9,444 |
| 2eb058a | 0.424 (0.424 to 0.427) | 63 to 68 | 1.0 | 105 s | 8,474 |

So the pace under AVX2 is no worse, but the 7% is within the release's range, and the first update comes 15 s later. A job this short [no longer gets a lag](corner.md), and was not timed again.
