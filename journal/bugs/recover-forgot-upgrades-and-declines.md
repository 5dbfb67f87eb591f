# `recover` forgot an upgrade, and the offices that had declined

**Found by** the review of what the docs admit.

**Cause.** Only the registry had them.

**Fix.** Servers' folders and backups have the upgrade, and `recover` takes the one with the highest level and then the latest command. Waiting servers report the declines that they last read, and an empty registry gets those that every server reports.

**What failed.** Declines were first taken from the folders. The independent retest restored one that was copied before an office consented, and the job ended without that office.

**A second fix.** A server keeps its declines in a file, and that file's change time in `registry.json`. After a restart it reports them only if the two agree, which they do not in a folder that was copied back.
The same reading found the opposite fault: a registry that was restored from a snapshot kept a decline that had been lifted, so the job could end without that office. `recover` now drops any that a waiting server does not report.
Whole disk images keep change times. If every server goes back to one, nothing is left that knows of a later consent.

**Still open.** If a server is down during `recover`, declines are not restored. The job then waits for those offices, which loses nothing.

**Tests.** `test_a_recovery_restores_an_upgrade_that_was_under_way` and the five after it.

**Cost.** One more request to the registry in each look.
