# `recover` forgot an upgrade, and the offices that had declined

**Found by** the review of what the docs admit.

**Cause.** Only the registry had them.

**Fix.** Servers' folders and backups have the upgrade, and `recover` takes the one with the highest level and then the latest command. Waiting servers report the declines that they last read, and an empty registry gets those that every server reports.

**What failed.** Declines were first taken from the folders. The independent retest restored one that was copied before an office consented, and the job ended without that office.

**Still open.** If a server is down or has restarted, declines are not restored. The job then waits for those offices, which loses nothing.

**Tests.** `test_a_recovery_restores_an_upgrade_that_was_under_way` and the two after it.

**Cost.** One more request to the registry in each look.
