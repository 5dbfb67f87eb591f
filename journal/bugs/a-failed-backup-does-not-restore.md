# A backup that had failed did not restore what it still had

**Found by** the independent test of the operator's tools. A `backup` just after `submit` exited 2, and its record then listed a checkpoint of job 1 that it lacked. `recover` listed that without a word, and `--checkpoint` could not name the one that it had.

**Cause.** A backup's list was believed like a server's, and only the current job's newest checkpoint was required.

**Fix.** Only a server's record vouches for a checkpoint that no folder has. `recover` refuses if an earlier job's newest is known to nobody and an older one is here, and `--checkpoint` takes the job back. If a step back loses the checkpoint that was handed over, a worse one does not take its place.

**Tests.** `test_a_backup_that_failed_still_restores_what_it_had` and `test_a_ruined_checkpoint_does_not_stand_in_for_a_best_that_a_backup_lacks`.

**The backup's own failure.** Its five tries took no time, while the servers took seconds to start again. It now keeps trying until 30 s after the operator's last `submit`, `resume` or `recover`, so one whose servers are really down fails that much later. The test is `test_a_backup_outwaits_the_servers_restart_after_a_submit`.
