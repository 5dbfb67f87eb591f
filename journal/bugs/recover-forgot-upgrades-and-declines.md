# `recover` forgot an upgrade, and the offices that had declined

**Found by** the review of what the docs admit.

**Cause.** Only the registry had them.

**Fix.** Servers' copies of the registry have both, and backups have the upgrade. `recover` takes the upgrade with the highest level and then the latest command. It gives an empty registry the declines on which all up-to-date servers' folders agree. An older copy's are left out, since the job would not wait for an office that has consented since.

**Tests.** `test_a_recovery_restores_an_upgrade_that_was_under_way` and the two after it.

**Cost.** One more request to the registry in each look.
