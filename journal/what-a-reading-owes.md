# What a reading owes

**The problem.** Parts, rereads and exclusions each guessed at the folder from names, sizes and times. Independent tests on real clusters lost text, or taught it against the office's will, in a dozen ways with four causes.

**The rules.**

1. A file is read, gone or out of sight (`presence.py`). Only a folder's own answer makes it gone.
2. A reading lists its files once (`intake.py`). The manifest keeps the pieces that it owes, and the rest of it teaches just those (`rest.py`).
3. A file is in doubt if a pattern names it, or it has left its place while a closed file has come. Its text stays only if a kept file holds it (`excluded_later.py`).
4. The ledger at the first session after an erasure shows what was taken of the text. The rest can be taught again (`returns.py`).

**Options.** These were rejected by reasoning, unless the row says otherwise.

| option | why not |
|---|---|
| Keep the original text on disk until its part is sealed | It has real names. |
| Take a changed file as it now is, if it still owed text | A privileged paragraph that is added to a note would be taught unasked. |
| Tell a newly closed file by its time | A share's clock may be behind. The reading keeps a mark of each closed file instead. Snapshots of 0.3.0 have none, and still go by times. |
| Doubt every changed file | With a busy sealed folder, each corrected word would cost a new session and one of the job's 500 rereads. A changed file is in doubt only if [it may have been supplanted](bugs/edited-note-taken-for-moved.md). |
| Settle doubts before a reread too | Built. It erased rewrapped paragraphs of a snapshot of 0.2.0, in 12 files of 12, and in 4 once their breaks were put back. A reread sees the text itself. |
| Undo a withdrawal in place | The tokens would have to stay on the disk. |
| Ask today's ledger what was learnt | A sequence is still sent after one of its lines is erased. |

**Evidence.** `test_folder_histories.py` drives a folder through edits, moves, copies, exclusions, outages, full disks, kills, parts, rereads, rollbacks and later jobs, against sets of lines.
Its first 12 seeds passed, and 3 of 40 then failed. Two were [a leak](bugs/moves-were-guessed.md). In the third, one withdrawal raised a doubt that needed another.

**What stays.** Text that comes back after any epoch had reached it waits for the next job, since added text is taught in every epoch.
A line is still known by its words and the 16 above it. [That rule](reread-by-lines-above.md) trades missed answers against short lines that are taught twice.
Knowing it by all the lines above was tried. It caught answers that two long forms swap, but failed 7 of the 60 histories of `test_random_edits.py`, and would rename the short lines of stored snapshots.
A list that is sorted has the very shape of a form whose answers change places, so a rule of lines cannot spare one and teach the other.
Answers that pass from one document to another are [now found](bugs/long-forms-swap-answers.md).
