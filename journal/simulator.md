# The protocol simulator

## The problem

The protocol core had trained a model end to end, and nothing else had tested it. Its hard cases are
races between a cut, a reconnection and a commit. A real run takes tens of seconds and meets few of
them, and never the same one twice.

## What was built

`lab/simulator` runs the real `Client`, `Shard` and `Leader` in virtual time. One seed draws the job
(mode, K, window, batch, budget, lanes, epochs, limits, uneven data), the links and up to 21 kinds of
fault.

    python -m splitlap.lab.simulator 0 10000 --cores 6
    python -m splitlap.lab.simulator 0 1 --clients 1000

Checking the ledger against itself would prove little. So a block's weights are the micro-batches
that went into them, carried as payloads through the same effects as tensors are. At each commit the
ledger must equal those weights. Ages are counted from the steps taken, not read from the core. The
test suite also gives the simulated event logs to the audit.

Not simulated: the election, the registry, the copies on disk, and a forged tensor that looks sound.
The shells are rewritten for symbols, so a fault in the real ones does not show here. Only a
misbehaving office duplicates a message within a connection, since TLS cannot. *Private* is enforced
in the real learner: here it only means that no payload reaches a log or another office.

## What it found

No seed broke *once* or *fresh*, or committed half a step. Every fault was one of progress, memory or
reporting. A seed fails only on the code of its day (first at `0a4050a`), so each fault also has a
test in `tests/protocol/test_protocol_scenarios.py`.

| seeds | fault | cure |
|---|---|---|
| 52, 259, 394 | A stop before the job had gathered began an evaluation, and the start began another over it. Budget leaked, and with a small one the job hung for good. | One evaluation at a time |
| 76, 136, 268 | A fault-free synchronous run lost updates: an office was being moved at a cut. | With K = 0, move only just after a commit |
| 1926 | A batch of 30 closed at 1 while the offices with work left were between servers. | A tier with a move under way is not idle |
| 1119 | A near office used all its data before the far ones had said how much they had. | Start when the offices have answered, not when they have dialled |
| 5310 | One hung office filled the K versions' worth of forward passes. All waited 31 s. | Its trips stop counting once it is silent: 4 s at worst in 12 timings |
| 121 | A barrier waited 28 s for an office that was already silent. | 3 s for it, doubled at each miss |
| 3735 | With K = 10, an overdue checkpoint stopped everyone for 32 s. | Train on through it unless K is 1 or less, or an update was too old |
| 7508 | Two processes of one office evicted each other before either had confirmed, with an empty checkpoint each time. | A `Hello` also fences older incarnations |
| 99, 316 | `loss_after` was an older checkpoint's when nobody scored the last. | It is then absent |
| (a scenario) | Each rollback caused an empty checkpoint, for work that was about to be discarded. | Ignore unsaved work of another generation |

Runs of real processes found more, fixed at the same time: the checkpoint that a job resumed from was
never scored, a blow-up of the model was blamed on the offices, a diverged job reported its last
checkpoint and not the one that it kept, a slow version could miss its cut, and answering a cut
excused unused credit.

Suspected, and not found: a stale `Release` or `Evict` after a deferred claim, `Saved` with a newer
server set, the order of `Admit` and `Committed`, a batch that is more than full, a shrinking roster.

Three failures were the simulator's own. A second pause reordered a process's messages (1087), and
the wait for the last checkpoint at `max_tokens` was taken for a stall (519, 1037).

The first 400 seeds had 18 failures, and the last fault turned up at seed 7508. The first 400 alone
missed half of the table.

## Still so

With K = 0 or 1 a checkpoint is a barrier, and an office that hangs just at the cut holds everyone
until its deadline. One that hangs while it is scoring delays the next checkpoint, but not training,
until it is cut off. Offices that hoard all of a small budget hold it just as long.

## The checks can fail

`tests/protocol/test_protocol_mutations.py` makes nine changes in turn, at least one for each promise
and one for the data plan. The simulator catches all nine under the right name. The audit is given
the six that show in the simulated logs, and catches those.

## The cost of a poll

`Shard.poll` runs for every message, and used to look at every session and trip. It now keeps the
sessions with room and the returned gradients up to date as they change. The event logs of 300 seeds
were identical before (`cd63123`) and after (`2e5d4b2`). Processor time for one poll, one server,
one run each on a busy machine:

| offices | mode | before | after |
|---|---|---|---|
| 60 | async | 110 µs | 41 µs |
| 60 | sync | 119 µs | 36 µs |
| 400 | async | 272 µs | 136 µs |
| 400 | sync | 436 µs | 166 µs |

The tally, which still visits each session, is about half of what is left. Sending it less often
would be cheaper, but would delay seats.

## The last run

At `e83927c`, seeds 0 to 9,999 all passed, in 153 s on 6 cores: 717,802 accepted micro-batches, 71,156
commits and 30,738 drops. 7,883 jobs ended complete, 1,328 at a limit, 742 incomplete (an office had
vanished) and 47 as diverged (most offices had sent bad tensors). Seeds 9 to 12 passed with 1,000
offices on 16 servers. The test suite runs 120 seeds, and one with 1,000 offices.

`b79ca97` then kept an evaluation to a quarter of the budget, because a benchmark with a tight budget
accepted no micro-batch while the offices were scoring. It also counts the job's seconds from the
first result. A second run of the 10,000 seeds hit its time limit at 165 s, with no failure by then.

## After the speed work

Two of 10,000 seeds failed on the later code. Neither broke a safety promise, and both are now tests.

- **4108.** The farthest office made the tier wait, so it was made to rest, and the plan's clock ran on without it. The
  others ran dry 52% early. The office that sets the job's end now never rests.
- **8863.** An office was moved while a checkpoint was open, and waited 21 s for it, because a hung office held it up.
  Moves now start only between checkpoints.

All 10,000 pass at 035f122.

## With the real failover

The election, the registry and the disks have since joined the simulation: see [failover.md](failover.md). On the protocol of release 0.2, seeds 0 to 9,999 all pass, in under five minutes on five cores:
708,846 accepted micro-batches, 70,817 commits and 462 leaders that stood down. 7,889 jobs ended complete, 1,338 at a limit, 733 incomplete and 40 as diverged.

At 1d74a5b1, seeds 0 to 4,999 pass, and so do as many of the life cycle's. Shortly before, so did 1,000 with `--lag` and 500 with `--loans` (8d2b1a29), and 600 with `--membership` and 300 with `--deaths` (01c5291c).

On the source of release 0.3, at cd9d86d5, seeds 0 to 4,999 pass again, with 1,500 of `--deaths` and 1,000 each of `--loans` and `--lag`.
Seed 729 of `--membership` never ended. The scenario waited for a mended server to link to the leader, but that server had become the leader, and all five were training. It now allows for that.
