# A test folder

**Problem.** The same weights scored 2.18 at one job's end and 2.78 at the next one's start, since the held-out text, its sample and its pseudonyms all change with the folder.

| decision | chosen | not built, and why |
|---|---|---|
| The key | From the test folder's own text, by giving it a snapshot of its own | A stored key is lost with a disk, and `run` has new folders in each job. |
| What is scored | All of it, at seed 0 and the prose length, up to a stated size | `held_out_batches` and the longest chat are derived for each job. |
| Copies | Its lines and answers count as repeats | Skipping equal files misses a row among others, and a note within another. |
| Its say | None | General text gets worse in a sound job, and would end it as diverged. |
| An edit | A new snapshot with another digest | A reread would keep old pseudonyms, which the next job would not. |

**Result.** Two jobs on a deployed cluster, with SmolLM2-135M-Instruct. The second had another seed, four client layers in place of two, and other data at one office.

| | end of the first | start of the second |
|---|---|---|
| Fees: loss; right of 60 | 0.2720; 0 | 0.2723; 0 |
| Dates and outcomes | 0.0611; 50 | 0.0617; 49 |
| Prose, with pseudonyms | 3.1690 | 3.1687 |

What is left is rounding: 8 bits at another cut, and the layers' integers.

**Cost.** Its chats are packed as loosely as those to learn, so 60 take over 30 round trips. An evaluation of those three offices took about 20 s, with all four processes on two cores. Blends, kept checkpoints and the model without its starting adapter are not tested.

**Found in use.** An office that tests with its own training questions teaches none of them, and at first nothing said so. Its log now names the files.

## Recognising an office's folder

`evaluate` found out which documents were held out by making the office's snapshot again, names and all. An office now also gives a digest of its files and its held-out documents as written, which the export lists. It is hashed as slowly as the pseudonyms' key, so it is little more help in guessing a name than the snapshot's own digest. Reading the office's state folder would have needed one more option, and fails once the office has left.
