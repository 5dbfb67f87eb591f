# Rereading a folder during a job

## The problem

An office that deleted a matter went on training on it, while `check` said "Ready". One that lost its snapshot
and a file was refused for good. The ledger knows only numbers, a sequence holds several documents, and a rollback
can make a learnt micro-batch unlearnt again at any time.

## Options

They were compared by argument. Only the last was built.

| Option | Why not |
|---|---|
| Withdraw each micro-batch that holds a deleted document | Its neighbours are lost too, and a changed file is learnt twice or not at all. |
| Ask the ledger what is learnt, withdraw the rest as one range, and pack it again | The answer is out of date when a trip lands or a server rolls back, so it needs two phases and both snapshots on disk. |
| **Erase passages in place, and append new ones** | Chosen: nothing depends on the ledger, so there is no race. |

The unit is the line. Each token is marked with its document, and a line is found
within that by counting line breaks, which pseudonyms keep. Offsets from the tokenizer would have slowed every first start. If the count
differs, the whole document goes.

Added text has numbers of its own from 2⁴⁸. Numbers after the last epoch's would have changed meaning when a `resume` raised `epochs`.
The hello carries the digest of each reread, so a snapshot from an old disk cannot bring deleted text back.

The price is gaps in the ledger's ranges, since each epoch scatters the empty micro-batches. Every operation on a set is linear in its gaps, and a
hello must fit in 64 KiB. So at most 1,500 gaps are withdrawn, and further empty micro-batches are sent as they are. They teach nothing and cost a trip each.

On 1,400 opinions (4 million tokens), 100 files were deleted, 200 edited and 100 added. The reread took 4.6 s of one core with names kept, against 8.0 s
for a new snapshot, and its counts of each token were those of the new one but for 395 in all. The ledger got 403 gaps.

A trial with real processes showed what the simulator could not: an office's held-out text had changed, and its loss was still set against the old one. That could have
ended a small job as diverged. The leader now forgets the scores of an office that rereads.

## A lost snapshot

Without it the office cannot know which documents the learnt numbers held. Keeping digests of documents at the servers was
rejected: an operator who has read a note with its names changed could test guesses at the names. So the office keeps a second copy of the manifest,
and with the whole disk gone it adds nothing. Losing the rest of one job's text seemed better than learning some twice.

At first "nothing" meant the files that were in the folder at that moment, and a later reread added later files. A fault check saw passages
learnt twice: a file that had been taught, was absent at the loss, and then came back. No test on a file tells new from returned. Its time of change
was considered, and a copy or a restore resets that. So such an office is marked blind, and adds nothing for the rest of the job.

The copy of the manifest is the one case that rests on the ledger, so it has the race that the design otherwise avoids: an old box may go on teaching
while the new one prepares. The new snapshot keeps the numbers that it took for unlearnt, and the office compares them with the account in every welcome.
Having the servers compare would have refused it a step sooner, at the price of a longer hello and a new protocol.

`tests/records/pseudonyms/test_reread_histories.py` draws histories of deletions, returns, edits, lost and old disks, two boxes and rollbacks, against a model of the ledger.
Of 100 histories, 5 taught a passage twice under the first rule, and 3 without the comparison. Now none of 500 does.

For the same reason the servers cannot tell that office from one under whose name a stranger trained. `--reread-all` is the office's word for that.
