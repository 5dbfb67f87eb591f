# What earns its place

## The problem

Release 0.1 gathered mechanisms that each won a benchmark, often on a toy. The rule now is that one stays only if it buys 5% in a main-job scenario, 20% in `links`,
a guard, or a promise. Some had been timed only in a study, so we ran whole jobs without them.

## Whole jobs

`skewed` for 60 s, on one virtual machine of 8 cores for each model, with the arms in turn. Each was switched off by a one-line edit. Cells are tokens a second at seeds 1, 2 and 3.
The servers were the limit on these machines, which favours kernels and not the pacer.

| | pythia-14m | SmolLM2-135M |
|---|---|---|
| Everything | 7,633; 8,386; 9,590 | 568; 287 |
| Without the pacer | 8,106; 8,536; 9,697 | |
| Without lanes | 6,031; 5,766 | 384; 194 |
| Without `narrow.c` | 6,791; 7,439 | |
| Without `quantiser.c` | 7,988; 8,593 | |

The first run was also the machine's first, and is probably low.

## The verdicts

| mechanism | what it buys | |
|---|---|---|
| The BBR pacer | Nothing in `skewed` or with 2 MiB tensors. 4 to 8% of `links` in its [study](transport.md), and 6% of `wire` (5,674 against 5,340, one run each). | **Deleted.** It was last in the parent of "Delete the BBR pacer". |
| The word cache | [1 s of `skewed`](chats-and-packing.md) | Deleted |
| The head start and early enrolment | [1% of a two-minute job](waits.md) | Deleted |
| The head's Winograd product | [2% of `busy`'s server](eight-bits.md) | Deleted |
| Forked lanes | 27 to 48% of `skewed` | Stays |
| `narrow.c` | 12 to 13% of `skewed` | Stays |
| `quantiser.c` | Nothing in `skewed`. [A third of the time to code](eight-bits.md) at `wide`'s size, and two fifths of a `fleet` office's time. | Stays |
| The head's bytes | [7% of `busy`'s server](eight-bits.md), timed by the pass | Stays |
| Reserved slots, once called booked seats | [11 to 22% at the main job's load](kept-graphs.md), measured together with three smaller changes | Stays |
| The slow leader's handover | [1.5 s of a run of `slow-shard`](slow-server.md), whose guard of 80% it met by a point. It is two lines. | Stays |
| `plan`'s own model | The simulator [would need most of its lines](plan.md) | Stays |

We had guessed that lanes would go, since they bought only 13% of `links`, and that `narrow.c` bought nothing in a main job. Both guesses assumed that `skewed` waits for its links.
The recipe's fewer bits have made it wait for its servers.

## Files

Eighteen small files were joined to the one file that shared their idea, such as a lane with the lanes, and the registry's witness with its watch. `server/` still has 20 and not 12:
the rest each have a job of their own, and three must be importable without torch. A search for repeated runs of six lines found one twin in the source, the kernels' vector macros, which are now
`vectors.h`. The object code is the same. vulture found nothing dead.

**The aim of a tenth fewer lines and a quarter fewer files was missed by far.** Most of the list earns its place.
 Python and C under `src/`:

| | files | lines |
|---|---|---|
| Release 0.1 | 233 | 24,675 |
| Of those, deleted, joined or written anew | 31 | 2,856 |
| The rest as they are now, with what later changes added to them | 202 | 27,616 |
| New files, mostly readers, pseudonyms, commands and learning | 126 | 14,352 |

Git's guess at renames made that split. Even with no new file counted, that is 13% fewer files and 12% more lines.

**Following one event takes no fewer files either.** We noted every function that servers and offices called in a short job with a leader's kill. Cells count the files of those functions.

| functions that run | release 0.1 | now |
|---|---|---|
| About once a micro-batch, or oftener | 61 | 70 |
| At every checkpoint, and not between | 31 | 29 |
| Only from the kill until the next update | 64 | 75 |
| The same, in `server/` and the rules of failover | 21 | 17 |

The aim was half. Screening, merges, SOAP and absent offices each added files to a trip. What did shrink is where failover is decided: five files of the shell became `generation.py` and `lineup.py`.
