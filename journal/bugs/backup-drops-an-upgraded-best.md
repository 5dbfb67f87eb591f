# After an upgrade and a `submit`, `backup` dropped the old job's best checkpoint

**Found by** the second independent test of the operator's tools. A job of 0.1.0 had ended at a loss of 1.42, and kept its best, at 1.24. The first backup had both. After `submit`, the next removed the best. `export --checkpoint best` said that none beat the base model.

**Cause.** A commit record of 0.1.0 has no verdict, and lists its best first. `backup` took the oldest checkpoint only of the current job.

**Fix.** It takes the oldest of every job. Where the best is not recorded, `export --checkpoint best` says that, and lists those that are kept.

**Test.** `test_a_backup_keeps_the_best_of_an_earlier_job_that_has_no_verdict`. Two tests in `test_recovery.py` expected only an earlier job's last checkpoint, and now expect its oldest too. The first case now holds.

**Cost.** Up to one more checkpoint for each earlier job in a backup.
