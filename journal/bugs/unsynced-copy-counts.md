# A copy whose last fsync had failed counted as stored

**Found by** a suspicion of the second independent test of the core. `strace` made each fsync of one server's `checkpoints` folder fail with EIO. Nothing was called saved, and `status` named the server and the error. But the copy stayed under its name.

**Cause.** The name was given before the folder was synced, and was not taken back. Repair, `status` and `revoke` go by names and contents, so they would count a copy that a power cut could remove. A folder whose own name had failed to sync was never synced again.

**Fix.** Both are removed when the sync fails, so the next write does it all again.

**Test.** `test_after_any_failed_sync_no_copy_counts_and_the_next_write_syncs_all` fails each fsync in turn. In the first case the copy is gone, and saving goes on when the errors end.

**Cost.** None on a disk that works.
