# An etcd at its quota stopped training

**Found by** the project's own test of a full etcd.

**Cause.** A leader that could not commit for 12 s made way. But nobody can take a lease in a full etcd, so no generation followed.

**Fix.** etcd names this failure, and it holds for every server. The leader then stays, since it can still read the roster and renew its lease, and its commit waits.

**Still open.** A generation that ends meanwhile has no successor until there is room. `test_a_leader_that_dies_while_the_registry_is_full_has_a_successor` is expected to fail.

**Other causes,** such as a full disk or a held lock under SQLite, have no name of their own. So a leader whose commit fails asks the others to try a write, and stays if none can.
`test_a_leader_that_cannot_commit_makes_way_only_if_another_could` shows that. A registry that refuses leases too is an outage.

**Tests.** `test_training_goes_on_while_the_registry_is_full_and_nothing_is_undone`. `test_status_says_that_etcd_is_full_when_no_server_can_lead` checks the error of a real etcd.

The test of that fix found that `status` called the waiting checkpoint unlisted, since slow looks pass for an absence. It no longer does while the leader says that its commit waits:
`test_a_checkpoint_whose_commit_waits_is_not_called_unlisted`. A server's log still has that line.
