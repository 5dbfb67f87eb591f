# Clearing a table's notes withdrew nothing

**Found by** the independent test of the offices. After the one column of prose was emptied, `--reread` kept and taught all its notes.

**Cause.** "Has no one column of prose" counted as unreadable, also when there was no prose at all.

**Fix.** A table in which no cell holds prose has a reason of its own, which counts as text that was taken out. If some other cell does, the file is still named and kept.

**Tests.** `test_the_one_column_of_prose_goes_when_it_is_cleared`.

**Regression, left open,** found by the independent retest of the readers. A `text` column of titles that is renamed leaves a table with no prose, so a reread erases its rows for the job. Undoing the fix would teach deleted notes, which is worse. `test_a_renamed_column_of_titles_keeps_its_text` is expected to fail.
