# A recovery from a backup dismisses an office again

- **Found by** the independent test of the fixes to backup and recovery, on separate processes.
- **To repeat.** Invite a and b, start a alone, and dismiss b. Back up the job when it has ended as incomplete. After `resume`
  it waits for b. Replace the server's folder with the backup, keep the registry, and run `recover cluster --from backup`.
  The job ends as incomplete again, without b's week of grace. It showed in 2 runs of 2. With a backup from after the
  `resume`, it waited.
- **Cause.** `recover` in `operator/recovery.py` adds the folders' dismissals even if the registry's record of that job is newer.
- **Fix.** They are added only from a record that is at least as recent as the registry's. It costs nothing. The first case held in one run. It has had no independent retest.
- **Test.** `test_a_recovery_brings_back_no_dismissal_that_a_resume_has_ended` in `tests/operator/test_recovery.py`.

In those runs the registry also went on listing a checkpoint that the backup lacked, so `status` said that copies were short. That is [fixed too](backup-from-before-submit.md).
