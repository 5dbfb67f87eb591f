# Going back to a checkpoint that only a backup had failed a finished job

**Found by** the third independent test of the operator's tools. `recover --checkpoint 4` exited 0 while the only server, which had pruned 4, was up. The job ended as failed, and its model was no longer listed.

**Cause.** A copy in a given folder counted as enough, but servers take checkpoints only from each other.

**Fix.** If every server answers and none has it, `recover` refuses and says what to copy where. With a server down it cannot tell, and goes on.

**Test.** `test_a_job_is_not_taken_back_to_what_no_server_has`. The first case now refuses, and the job stays complete.

**Cost.** None.

## A refusal that had already changed earlier jobs

The same test suggested another fault: `recover --checkpoint` takes earlier jobs back before it swaps the commit record, which fails if the job has just saved. It said that no recovery was needed, and left them taken back. It now restores their records. `test_a_recovery_that_is_refused_takes_no_earlier_job_back` shows it, and no real run has.
