# A server's loss: roll everyone back, or carry on

## The problem

A lost server sends every node back to the newest checkpoint, although the survivors hold newer weights.
`churn` asks for 80% of the clean throughput with a loss every 3 minutes. Is the undone work what matters?

## The two designs

**Roll back** (measured at `6df9b74`). A generation always starts from the last ordinary commit.

**Carry on** (`a8e63f2`, built on that commit). It adds three things:

1. After each step the servers gather the optimizer's moments, which are sharded, and the micro-batches
   that joined the version, which only each office's server knows. So each has one whole version.
2. The next leader commits its whole version as a *salvage*: a checkpoint that merges nothing, with the
   usual three copies and compare-and-swap. There is still one way to start a generation.
3. Tensor 4 leaves before its version closes, so an office's newest updates may lack the server's half.
   It undoes up to 8 of them, moments included, and keeps the rest. With more it discards them all.

It still rolls back if the new leader has restarted, if too few servers are up for the copies (so with
three servers or fewer, unless the lost one is back at once), and before the first checkpoint.

## Numbers

The simulator, in virtual time: 400 offices, 16 servers, a lost server back after 10 s. Four seeds spread
the kill over a checkpoint's interval. Cost is the job's extra length over one seed with no server lost.
In eight shorter pairs with no server lost, both designs took the same time.

| `churn`: checkpoints every 10 s, office kills, 2 losses, 419 s without them | roll back | carry on |
|---|---|---|
| seconds | 484, 490, 506, 496 | 462, 478, 468, 472 |
| trips done twice, of 80,000 (142 with no loss) | 2,961, 1,716, 4,825, 3,320 | 942, 892, 761, 946 |
| versions lost, counting open ones | 7, 4, 12, 8 | 2, 2, 2, 2 |
| mean cost of a loss | 38 s | 26 s |
| projected throughput at a loss every 180 s | 79% | 86% |

| like the main job: checkpoints every 60 s, 1 loss, 840 s without it | roll back | carry on |
|---|---|---|
| seconds | 947, 1,012, 1,087, 1,006 | 983, 1,063, 980, 984 |
| trips done twice, of 43,200 | 682, 1,482, 2,314, 2,972 | 244, 280, 310, 172 |
| versions lost | 2, 4, 6, 8 | 1, 1, 1, 1 |
| mean cost of a loss | 173 s | 163 s |
| projected cost at a loss a day | 0.20% | 0.19% |

The second table's times differ by less than their spread. The trips spared are worth 31 s, or 0.04% of a day.
The simulated tiers are slow (about 190 and 50 trips a second), so their queues are long. The simulator
charges neither design for the size of a step or of a checkpoint, which flatters carrying on.

| real processes: built-in model, 6 offices, 4 servers, 3 kills, 3 seeds | roll back | carry on |
|---|---|---|
| trips done twice, of 2,363 | 581, 559, 313 | 219, 287, 16 |
| versions lost | 97, 94, 53 | 37, 48, 3 |
| salvages | | 2, 2, 3 |
| held-out loss | 3.781, 3.801, 3.797 | 3.800, 3.802, 3.799 |
| `splitlap audit` | passes | passes |

In two seeds the first kill came before the first checkpoint, and so rolled back. The machine was too busy
to compare wall times. The scripts are `benchmarks/studies/server_loss.py` (shapes `churn-long` and
`quillmark-long`) and `server_loss_real.py`, both in `a8e63f2`.

Carrying on broke no promise in 800 seeds (110 salvages), half of them with five servers and four extra
losses. Its first commit, `9594671`, passed 2,500 seeds (1,239 salvages). With plain SGD and known gradients,
real processes ended with each micro-batch in each block once.

## What carrying on costs and risks

- 196 lines added and 28 removed in 15 files, and 72 added to the simulator.
- Every step moves four copies of the server block between servers and not two, even if nothing ever fails.
  That is a count, not a timing. The ledger adds 50 kB and 3.8 ms of each server's time to a version of 400.
- A server holds all the moments. An office holds 24 more copies of its trainable weights, which is
  little with LoRA and far over 2 GiB with a full layer of a 1.3B model.
- A salvage is one replica's word: no digests are compared.
- Logs are synced only at cuts. After a power cut, the audit may miss the lines behind a salvage.
- `max_tokens` does not count carried work until it is merged, so a job can overshoot. Read, not run.

## Wrong guesses

**That the undone work is the cost.** With almost none of it left, a loss still cost 26 s and 163 s.
One rolled-back run like the main job's showed where the time goes:

- The server's return drained the tier for 90 s, and for half of that only 9 or 10 servers had work.
- A move took longer than the 10 s for which placement remembered it, so 63 offices piled onto one server.
  They fell behind, and the data plan then held back more than 340 of the 400 for over a minute.

At `647764b`, with newer placement, rolling back took 1,002 s for that seed and not 1,087 s. On `churn` it took
504, 476, 491 and 485 s, which projects to 81% against the same 419 s.

**That a salvage is just one more checkpoint.** The first commit kept every promise and broke two other
tests. A salvage before the first checkpoint lost the base model's score. Carried updates forced a cut
before the starting checkpoint was scored. Mending the first raised the real runs' repeated trips from
14, 15 and 14 to the figures above.

## The first recommendation

**Roll back.** Carrying on wins `churn` by 7 points, and rolling back is at the edge of that target. But
at a loss a day it spares 0.04%, and pays with twice the tier's traffic on every step and a second way to
make a checkpoint. The larger costs are shared by both designs: the drain when a server returns, and uneven
placement afterwards. Work on those first ([return.md](return.md)). Carry on only where servers vanish every few minutes.

## Carrying on after all: the salvage

The recommendation above did not last. With eight servers and a kill every 30 s, goodput was 0.2 to 0.25, and nine tenths of the undone trips were on healthy servers.
Its main objection, twice the traffic at each step, was for the optimizer's moments. Those need not be kept.

### What losing the moments costs

`benchmarks/studies/lost_moments.py`: pythia-14m, rank 16, 256 versions of 8 × 128 tokens, a merge every 2, and offices 1 to 3 versions late. At each death **all** of both blocks' moments go back to the last cut, with no momentum.
Figures are shares of the gain with no death: 0.2062 and 0.2095 nats for SOAP at 2e-3, and 0.1955 for Adam at 1e-3.

| deaths | SOAP, seeds 1 and 2 | Adam |
|---|---|---|
| Three, each 24 versions after a cut | 99.9%, 99.7% | 99.2% |
| Three, with no cut after version 16 | 99.0%, 99.0% | 98.7% |
| One, before the first cut | 99.3%, 98.7% | 98.9% |
| Three, with no cut at all | 98.0%, 98.5% | 97.7% |
| Twenty, each 8 versions after a cut | 98.8%, 97.5% | 95.9% |

Rolling back would have done two thirds of the last row's work twice. Survivors could keep their own shares, and lose only the dead server's. But a step changes those in place, so each would need a copy
at every merge, and the shares would have to cross the network. With the checkpoint's moments, each survivor builds the same files from its own memory.

### The choices

- **Only merges are kept, and not every version.** A trip whose office's half has not been merged is sent again anyway, so its server half spares nothing. And a merge is exactly what a cut would have written:
  the two halves, the layers that servers run for shallow offices, lent gradients and the block's id all need no rule of their own.
- **The leader carries the ledger, and not the exchange.** It already knows on which side of a close an office's release lies, and no step waits for it.
- **Sums that wait are gathered at each merge.** The ledger counts them already. Dropping the entries of a merge that was too small would be exact, but A's sum waits for far longer.
- **One merge in memory, and not two.** Survivors are rarely more than one merge apart, and three are needed for the copies, so two of them agree. The others download it.
- **Log lines travel, and not a summary.** A summary made from the ledger would have the audit check the ledger against itself. The lines join a log only where they overlap it, or they would hide an old disk's gap.
- **It could come before the first checkpoint,** which was a mistake: see below. The first design lost the base model's score there. Now a merge is kept only if the leader could have cut it, and finished scores go to the registry at once.
- **One swap commits it and opens the generation,** so the record has no state in between.

### What it gains and costs

Single runs of 8 servers and 24 offices of a tiny model, which the links limit, on two or three shared cores. Five servers are killed in turn, one of them the leader, and each starts again after 10 s.
Goodput is saved tokens a second, over a clean run's. Every audit was clean.

| a kill every | rolling back | salvage |
|---|---|---|
| 30 s | 0.21 | 0.85 |
| 60 s | 0.67, in an earlier run of 60 offices | 0.94 |

The second column also has offices that stay connected, and the parts were not run apart. From the logs of the two: a kill undid 5 to 25 s of work, and now undoes about 2. The next generation began after 1.8 s, and now after 1.2,
since its leader waits less for the dead one. Scoring the start again cost about 2 s of work, and a salvage keeps the time of the next scoring. The server's return still costs about 2 s.

With no faults, that job saved 1,696 tokens a second before, and 1,727 and 1,734 now. A job that its processors limit (8 servers, the built-in model, 200 trips a second, a merge at every version) had five runs of 20 s each way, in turn:
a median of 24,100 tokens a second before (19,600 to 25,900), and 26,000 now (21,100 to 27,700). So no cost shows, but that spread could hide 2%. A job whose A learns at the offices gathers more at each merge, and was not timed.

### Young moments spoil a short job

The study above was too kind. A real job of 172 versions (the built-in model, SOAP, own cuts, A learnt, 6 servers, no timed checkpoints) ended "complete" after repeated kills with as little as 67% of its gain.
Salvages had put the moments of the first few steps, or none, on trained weights. In `fa16d326` a merge is offered only if the saved moments count at least half as many steps as it has versions.
That count is the optimizer's own, and not the checkpoint's version, since a salvage passes on older moments.

| from a held-out loss of 6.476 | final loss | share of the gain |
|---|---|---|
| No faults | 3.642, 3.636, 3.646 | 100% |
| Repeated kills, any salvage | 3.740, 4.214, 4.573 | 97%, 80%, 67% |
| Ten kills, no salvage | 3.760, 3.802 | 96%, 94% |
| Ten kills, only with mature moments | 3.765, 3.723, with 6 and 5 salvages | 96%, 97% |
| Eight planned stops | 3.858, 3.859 | 92% |

Regrouping alone thus cost this job several points: see [resuming.md](resuming.md). No other threshold than a half was tried.
The goodput above was measured before this rule, which makes a young job's deaths roll back. The simulator has no moments, so it still salvages at any age.

The rule matched the control, but two system tests no longer reached all their deaths once those waited for a checkpoint. So it was reverted.

### Gathering the moments as often as their age demands

The maturity rule refused a salvage just where deaths cost most, before the first cuts. It is better to make the moments fresh than to wait for them.

| design | why not |
|---|---|
| Survivors keep their shares, and the dead one's starts again (not built) | Among six servers, ten kills restart each tensor 1.7 times, and young moments were the harm. It also needs a count of steps for each tensor, and an exchange before the generation begins. |
| A neighbour holds each share, or all are gathered at each merge (not built) | Packing alone takes half of a step's time, in every job and for ever. |
| **Gather when the moments would otherwise miss over an eighth of the job's versions** | |

The count of missed versions is in the checkpoint's record, and adds up over all salvages. A dropped momentum counts as the steps that it still held: 2 under SOAP, and otherwise 9.
So a young job's salvages are exact, and so are those of a job whose deaths have used up the allowance. With no deaths the gaps grow by a seventh each time, until the cuts suffice. No other share than an eighth was tried.

Even so, the first eight merges or more each gather, and at phi-1_5's size that is 423 MB each time. The sums of A also cross at every merge, 22 MB a server at a deep cut.
A lone death undoes only half a checkpoint's interval, which is not worth that. So a job of over 2^18 weights does neither until it has had a failure, and stops 20 checkpoints later.
Between failures it still salvages when that is free. Its goodput was not measured.

| the short job, with eight to ten kills | salvages | rollbacks | versions counted as missed | final loss | share of the gain |
|---|---|---|---|---|---|
| As fast as it recovers | 4, 3 | 5, 3 | not read | 3.653, 3.660 | 99.6%, 99.3% |
| One every 16 versions | 8 | 1 | 14 | 3.663 | 99.2% |
| One every 11, from version 66 | 1 | 4 | 8 | 3.664 | 99.2% |
| With merges beside the steps: one every 15 versions, twice, and as fast as it recovers | 5, 4, 5 | 2, 5, 2 | 16, 8, 17 | 3.637, 3.653, 3.642 | 100.1%, 99.6%, 99.9% |

In the three runs that were traced, each rollback came within the first six versions of its generation, before it had a merge to keep.
Rolling back at every death keeps 99.4 to 99.8%. In one process, deaths that nearly use up the allowance left this job 99.7 to 100.3% of its gain (three runs), and pythia-14m 100.4% (two).
Goodput, measured as above, is 0.88 with a kill every 30 s and 0.95 every 60 s, with no rollback. The runs with no faults saved 1,722 and 1,715 tokens a second.

### Traps

- A salvage takes the number of any cut that was open. A late `Stored` for a salvage that was given up would have counted as a copy of the next checkpoint. The audit would have read the cut's logged ledger,
  and `recover` would have chosen between the two by their digests.
- Every test that a planned stop or an outage "undoes nothing" counted rollbacks, and so passed when the work was salvaged instead. One mutation went unnoticed. They now count both.
- A new leader waited a second for the dead server. Waiting less if just one is missing first shut out a healthy server, when the dead one was already known and so not counted.
- Five of the first 5,000 seeds failed the limit of one merge. Each (1876, 1880, 2812, 3836 and 4328) killed a server while the base model's score held up the first cut, where the rules roll back. The scenario now waits for training to begin.
- The first seeds were too short to catch four of seven mutations. Weights without their ledger needed a leader that pauses in a merge: one that crashes closes its links before the step ends.

## The first death of a large job

At the real size the first death [undid 3,217 trips](real-size.md#the-final-design). A job of over 2^18 weights gathered nothing for a salvage until it had had a failure,
because the allowance was an eighth of the versions *so far*. That is nothing at the start, so about the first 24 merges, and a dozen later ones, would each have sent 430 MB to every server at rank 64.

But the promise, and the harm that it guards against, are about the whole job. A job of 4,000 versions loses nothing if its optimizer starts again at version 20.

| design | what a calm job pays | |
|---|---|---|
| Gather from the start, as a small job did | About 35 gatherings of 3.5 s at 1 Gbit/s, on the steps' path. Arithmetic | It would double a short slice's steps |
| A neighbour mirrors each server's share | A packing and 27 MB at those same merges, and an exchange before each new generation | Not built |
| Start the next generation from the survivors' merge, and save it later | Nothing | Not built. It would also cover two survivors of three, and a score that holds up a cut, but the audit, recovery and offices all take a generation to start from a commit |
| **Count a quarter of the versions to come towards the allowance** | No gathering beyond its checkpoints', once the job has about 32 times as many versions as lie between two of them | |

The leader sends its forecast with each `Close`, so all servers decide alike. Only a quarter counts: the forecast may then be four times too long, and deaths early in a job cannot spend what later ones need.
The moments that a job's start may miss are then a 32nd of its versions. The first table above lost about 1% of the gain with three times that.

The sums that wait for a step now cross at every merge. With one learning layer at the offices that is only A of that layer, and only with `learns_a`. They travel on the merges' connections, which no step waits for.
So the limit on a job's size and the 20 wary checkpoints are gone, except under a leader of release 0.4.0.

A salvage was also given up after about 5 s, which a checkpoint of 650 MB needs on a common disk. It now gets as long as its work took, which is what a rollback would cost.

**Tried and taken back:** salvaging in the first 5 s of a job, while the base model's score holds up the first cut. In the simulator the next generation then went on with no score of the base, which is worth more than 5 s of work.
