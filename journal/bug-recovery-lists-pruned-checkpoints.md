# After a recovery from a backup and a server's folder, every new backup failed

**Found by** the independent retest of the server tier's fixes. After `recover --from backup folder` on an ended job, `backup` to a new folder exited 2 for good, and `status` said that copies were short.

**Cause.** The recovery listed every ancestor that any source had, also those that the servers had pruned since the backup.

**Fix.** An ancestor is left out if a later record of the same history shows that it was pruned. A server's record lists all that is kept. A backup's shows only that what precedes its oldest is gone, and never overrules a server's record or drops the best.

**Test.** `test_a_recovery_lists_nothing_that_the_servers_have_pruned`.

**Cost.** None. `--checkpoint` can still name one that only the backup has. From two backups alone, a pruned checkpoint after the later one's oldest is still listed, since nothing shows that it is gone.
