# `backup` exited 0 without a job's best checkpoint

**Found by** reading, after the second independent test of the core. That noted that a backup has only the newest, best and oldest checkpoints. That is what the manual says, and it stays.

**Cause.** Only a job's model had to arrive. If no server that was up had the best or the oldest, it was left out in silence, and the earlier backup's were removed.

**Fix.** `backup` tries those again too. If one stays out of reach, it writes the rest, keeps the older checkpoints that it had, names the missing one and exits 2.

**Test.** `test_a_backup_that_cannot_get_the_best_checkpoint_says_so_and_keeps_the_last_best`.

**Cost.** The backup grows with each run for as long as that lasts.
