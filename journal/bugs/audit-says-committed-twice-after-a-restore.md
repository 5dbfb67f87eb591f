# `audit` said "committed twice" after a restore, if an old log survived

**Found by** two independent tests of the operator's tools, in random sequences of faults.

**The case.** A backup is made at checkpoint 2, and the job goes on to 5. etcd and the server's checkpoints are lost, but not its event log. `recover --from backup` needs no `--checkpoint`, since nothing that it reads knows of later work.
The job trains on, and `audit` exited 1 with "checkpoint 3 was committed twice", and the same for 4 and 5.

**Cause.** The restored job uses the numbers of checkpoints and generations again. Nothing recorded the restore, so the audit could not tell this from a registry that has lost commits.

**Fix.** Each recovery adds to the commit record's `restores` where it put the job, and a random mark. A server logs the last mark when a generation begins.
The audit passes over generations with another mark, and commits that came after the backup, and names their checkpoints under "Not checked". Without a recorded restore, a number that recurs is still a violation.

**Rejected.** Excusing any number that a later generation uses again, which would hide a real loss of saved steps.

**Tests.** `test_a_commit_that_a_restore_gave_up_is_not_confused_with_the_next_of_its_number`, the next one for generations, and `test_a_generation_after_a_recovery_carries_its_mark`.

**Cost.** A stored field, a field in `Begin` and one in the `resume` event. An office's log has no mark, so after any recovery its own steps are checked only from the session in which it takes a new merge.
