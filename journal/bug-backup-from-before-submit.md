# A backup from before a `submit` cannot be restored into a surviving registry

**Open,** for lack of time. It is a gap in [an earlier fix](bug-backup-loses-checkpoints.md).

- **Found by** the independent test of the fixes to backup and recovery, on separate processes.
- **To repeat.** Back up job 1 at checkpoint N, train five checkpoints more, and stop. Submit job 2, and let it save. Replace
  the server's folder with the backup, and keep the registry. `recover cluster --from backup` exits 2 with "Here: none", and with
  `--checkpoint N` or 0 it says "not kept". With the server up, `export cluster --job 1` finds no good copy. `export backup`
  still works. It showed in 2 runs of 2. With no job 2, the backup was restored.
- **Cause.** `recover` in `operator/recovery.py` applies the number to the registry's current job alone, and cannot take that
  job back to its start. `_restore_other_jobs` never takes an earlier job back.
- **Left to try.** With `--checkpoint`, go back to the newest job that the folders hold.
- **Test.** `test_a_backup_can_be_restored_into_a_registry_that_has_moved_to_the_next_job` in `tests/operator/test_recovery.py`,
  expected to fail.

**Leads from the same test,** not reproduced. A recovery into a surviving registry goes on listing checkpoints that the backup lacks, so `revoke` may refuse.
`backup` compares positions and not lineages, so after a restore it might prune the only copy of later work. A second `recover` with a
long-absent server's folder might bring back work that `--checkpoint` gave up.
