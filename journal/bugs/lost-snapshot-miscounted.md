# An office that lost its snapshot miscounted what it had taught

**Found by** the independent test of the offices. After a rollback past an exclusion it added nothing, and the job completed after 26 of 325 steps. Without one, the next job taught 86% again. After the end, a reread was told that all was learnt. With an older state folder, taught text was held out unsaid.

**Cause.** A record that was ahead of the servers counted as none. The new manifest replaced the lost one's. A finished job never told an office that its text was another. Any record of any job counted as a whole history.

**Fix.** A later record serves, since no reread changes what a number means. The new manifest keeps its forerunners. A finished job sends its account to an office that rereads. An office lacks history unless it has the record that the export names.

**Tests.** The last tests of `test_new_text.py`, and `test_text_that_is_reread_after_the_end_is_not_called_learnt`.

**Cost.** The manifest grows by each lost one. An office that lost its whole disk still added nothing: only digests of its text at the servers could tell what is new, and those would let them test guesses.

**What the next job still teaches** is right. In two runs it called 26 and 60 lines new, after 5 and 11 steps had reached the server block but not the shared one when the snapshot was lost. None of those lines was wholly in saved steps, or had been added again.

**A failed attempt at the lost disk.** Such an office added the files whose time of birth was after its last reading, a time that the servers could keep.
Two histories of `test_reread_histories.py` then taught a passage twice in one epoch, since a file that is restored or saved anew is born again.
[A later fix](lost-disk-added-nothing.md) accepts that.
