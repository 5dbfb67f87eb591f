# A late answer about a salvage could have counted as a copy

**Found by** the independent check of changed tests, by reading. A salvage that is given up leaves its number to a later checkpoint, and `Stored` named only the number.

**Traced.** No real path was found. A generation's end cancels the task that would answer and closes its link, and within a generation no number is sealed twice. But *saved* then rested on that order in the shell.

**Fix.** `Stored` names the checkpoint's generation, and the leader passes over any other's.

**Test.** `test_a_late_answer_about_a_salvage_is_no_copy_of_the_checkpoint_that_took_its_number`.

**Cost.** One trailing field.
