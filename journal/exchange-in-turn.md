# The step's exchange on sixteen machines

## The question that needs separate machines

In [the main job](where-the-time-goes.md) an exchange took 3.6 s, where its bytes need 0.9 at a gigabit, and a server sent up to a quarter of them twice.
Is that because fifteen connections share one link, and does taking turns mend it? It needs sixteen machines with links of their own.

## Taking turns lost

Each server sent 3.4 MB to each other, as at rank 64, which needs 0.41 s. The variants alternated, with eight exchanges each. Seconds, with idle cores; with seven of eight busy.

| | median | sent twice |
|---|---|---|
| **All at once, under BBR** (kept) | 0.57; 0.56 | 11%; 7% |
| All at once, under CUBIC | 0.58; 0.54 | 5%; 1% |
| One peer at a time in rotation, with 1 MiB unsent, moving on after a stall of 30 ms | 0.73; 0.79 | 0% |
| The same with 256 KiB | 0.80; 0.73 | 0% |
| That under CUBIC | 0.86; 0.89 | 0% |

So the guess was wrong. The losses are real but cheap, and one connection at a time does not fill the link. The rotation was an edit of `Collective._transfer`, and was not committed.

## The step by itself

The whole step of rank 64 on those machines, with no passes beside it. Medians of five steps, one run each.

| | seconds | core-seconds |
|---|---|---|
| Coded and added by torch, on a pool of threads | 1.48 | 1.39 |
| By `crossing.c`, in one sweep each | 1.38 | 0.62 |
| And with the exchange's buffers reused | 1.33 | 0.59 |

At rank 128, `benchmarks.studies.step_parts` gave 1.69 core-seconds before the kernel and 0.64 after. That is about 1.5% of a server.

The step took 1.9 s in lockstep, and 5.0 s beside passes. So most of its time in the main job is spent waiting for a core and for the GIL, at the slowest of sixteen servers.
Passes go on meanwhile, so that costs no pace. It adds about 0.4 of a version to the lag.
