# The audit, and tests that do not trust it

## The problem

After a fault, an honest log has the same micro-batch applied twice. One run with a killed leader, a
twin and a wiped client logged 1,412 server and 1,505 client gradients for 1,397 saved micro-batches.
So counting lines proves nothing: the audit has to work out which of them survived.

## What it does

Sorting all events by time was not built, because the fault plan skews clocks by an hour. The audit
uses only the order inside one log, generations and versions. A server's `resume` names the checkpoint
that its generation starts from, and a checkpoint at version V adds the gradients applied before V.
That gives a tree of checkpoints. Each client's two sets are replayed along it, on the branches that
were rolled back too, and compared with the ledgers in the newest checkpoints. The audit shares no rule
with `protocol/`.

A leader can die between its commit and its log line. The next `resume` then gives the checkpoint's
version, which is all that the server's side needs. The report says that its merges went unchecked.

A duplicate is a violation however much of a log is missing. A missing line is one only if the log is
believed whole.

Each log is read once. At first a server gradient was kept in memory as 16 bytes ([now on disk](audit-long-jobs.md)). On generated events for 400 clients
and 16 servers, on one core, not counting JSON decoding:

| events | CPU time | peak memory |
|---|---|---|
| 1.2 million | 3.9 s | 34 MiB |
| 12.2 million | 38.8 s | 198 MiB |

## The shared block

A check of recorded traffic found that after a rollback, offices got another block than before under
the same checkpoint number. The audit had passed that run, since no log said what a block held.

The first plan was a digest of the weights that each office holds. It would fail honest runs: a whole
block travels as fp16 and later changes are added to it, and the C and torch decoders of one change
differed by 5e-10. So the leader and the offices log a digest of the coded bytes, and the audit
compares those. It also checks that an office adds each change to the block just before it.
`tests/system/test_system_audit.py` puts the old fault back into real servers, and the audit names it.

## Counting in the weights

`tests/system/test_system_faults.py` gives real nodes a model in which each micro-batch's gradient is
1 on a weight of its own. With plain SGD, each final weight then says how often its micro-batch was
counted. Two scales stand between that and a plain sum. A server's step depends on how full its batch
was, so the test steps with a batch size that is never reached. A merge of several clients scales
every step by Στ² / (Στ)², so the test divides that out. With `is_new` broken on purpose, a weight
reads 2 and the audit names *once*.

## A wrong guess

A run that was killed and resumed differed from an undisturbed one by 4e-8, which looked like lost
state. One had 31 threads and the other 1. With equal threads, every tensor is equal bit for bit.

## Under random faults

Twelve seeded runs with 4 clients and 3 or 4 servers took 25 faults each, and 1 to 12 rollbacks: three
each of the default job, K = 2, etcd and pipelined sync. All completed and passed the audit, and every
server weight read 1. So did every client weight in eight. In the three sync runs, and in one whose
oldest checkpoint had lost all its copies, the merges' scales were not divided out, so the client
weights were checked only for which micro-batches they held. One run lost a commit's log line.
