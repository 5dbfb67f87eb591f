# After a recovery from a backup and a server's folder, every new backup failed

**Found by** the independent retest of the server tier's fixes. After `recover --from backup folder` on an ended job, `backup` to a new folder exited 2 for good, and `status` said that copies were short.

**Cause.** The recovery listed every ancestor that any source had, also those that the servers had pruned since the backup.

**Fix.** An ancestor is left out if a later record of the same history lacks it. A server's record lists all that is kept. A backup's lists less, so it never overrules a server's record or drops the best.

**Tests.** `test_a_recovery_lists_nothing_that_the_servers_have_pruned` and `test_two_backups_list_nothing_that_was_pruned_after_the_best`.

**Cost.** From two backups alone, only the later one's checkpoints and the best are listed. `--checkpoint` can still name the others.
