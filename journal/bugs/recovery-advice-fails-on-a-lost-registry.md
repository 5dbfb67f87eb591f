# A refusal of `recover` gave advice that could not be followed, and claimed an empty etcd

**Found by** the independent retest of the recovery's fixes, and again by the independent test of the operator's tools. On an empty registry, `recover --checkpoint N` said to stop the job and copy the checkpoint to a server. `stop` exited 2, and the server removed the copy within a second. The refused command had also written the cluster's id, so the etcd no longer counted as empty.

**Cause.** A waiting server went on pruning by its last record. `recover` claimed the registry before its checks.

**Fix.** A server prunes nothing while it cannot use the registry, and afterwards only by its new record. The advice says to stop the job only if that works. The claim comes after the last check.

**Tests.** `test_a_server_that_waits_for_a_recovery_prunes_nothing` and `test_a_recovery_that_is_refused_leaves_an_empty_registry_empty`.

**Cost.** None measured.
