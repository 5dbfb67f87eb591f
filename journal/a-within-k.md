# Keeping LoRA's A within K

A waits for enough text to hide its words, and each step of B meanwhile makes its sum a version older. [That passed K](bugs/a-applied-beyond-k.md).

| option | why not |
|---|---|
| Step A sooner | It would have less cover. |
| Drop A's sum when it passes K | One old contribution, or frequent checkpoints, would drop all of it. Not built. |
| Do not learn A | It loses a tenth of the gain, below. |
| **Space B's steps, so that A has its text in time** | Chosen. The test of cover is unchanged. |

A merge steps only if as many more like it as K allows would cover A. One step is [kept in hand](bugs/stop-dropped-gradients-of-a.md) for a finished job's last merge, which steps B regardless. A's sum is dropped and logged if that still makes it too old.
The rule waits until no server of 0.3.0 is a member. A sum from that release has no known age, and is dropped.

Gains in nats from `benchmarks/studies/learning_rule.py`, one run each: pythia-14m at rank 2, five layers at the offices, and 96 versions of 1,024 tokens.

| | before | now | B alone |
|---|---|---|---|
| K = 10, 2 to 4 versions late, A needs 12 versions | 0.1114 | 0.1122 | 0.1000 |
| K = 0, A needs 6 versions | 0.1162 | 0.1024 | 0.1026 |

So with K = 0, A no longer pays for its upload. A job that sets `learns_a` with far too little text for A steps B only at its end.

That table is from before a step was kept in hand. The first row was run again for that, with `train.batch=8 train.sequence_length=128 --trips 768 --late 2 4 --a-every 12` and two seeds. Compare these only with each other:

| release 0.3.0 | within K | and a step in hand | B alone |
|---|---|---|---|
| 0.0903, 0.0903 | 0.0886, 0.0882 | 0.0857, 0.0857 | 0.0851, 0.0844 |

So where A needs more merges than K allows, both fixes together cost 5% of the gain, which is most of what A added. Where it needs fewer, B's steps are not spaced.

## What merges show

`merge_leak.py` with `model.learns_a=true`, three layers, a batch of 16 and 1,536 trips of 128 tokens prints the same as 0.3.0, digit for digit. Its best attacks put 1.4% of the rare tokens in the top hundredth for B (control 1.0%), and 0.9% for A (1.4%).
That is one run, with 40 merges and two steps of A. The study has no late offices, so it does not meet merges that wait.
