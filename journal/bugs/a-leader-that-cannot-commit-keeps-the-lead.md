# A leader that could not commit kept the lead

**Found by** the independent test of the core. The leader's packets of over 1,400 bytes to etcd were dropped. Its reads and renewals passed, and four healthy servers saved nothing for as long as that lasted.

**Cause.** A commit was retried without limit, and only failed reads made a leader give up.

**Fix.** A leader whose commit has been failing for 12 s stands down, if another server has joined it.

**Test.** `test_a_leader_that_can_renew_its_lease_but_not_commit_makes_way`.

**Cost.** If no server can write, as when etcd is full, training now stops after 12 s and its unsaved work is done again. The servers take turns to try.

**Its retest** found that with etcd full, `status --json` lost the cause once the leader had stood down, since no server can then take the lease. It now prints the cause to stderr, as plain `status` already showed it (`test_status_says_that_etcd_is_full_when_no_server_can_lead`).
The first guess was that a new leader reports nothing while its first commit waits. That was true too and is mended (`test_a_leader_that_cannot_open_a_generation_says_why`), but did not cure the case.
