# A backup left out held checkpoints

**Found by** the independent retest of held checkpoints. After a restore, the checkpoint that a verdict would have handed over was gone.

**Cause.** The commit record named only the best, so `backup` could not know of a second best or a held one.

**Fix.** Each verdict lists them, as `spared`. `backup` copies them, and a recovery keeps them listed as it does the best.

**Test.** `test_a_backup_has_the_checkpoints_that_are_held`.

**Cost.** A backup is larger by those checkpoints. As a rule there are none.
