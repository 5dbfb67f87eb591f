# Moving a cluster of release 0.1.0 off an `http://` etcd lost its offices

**Found by** the independent test of the operator's tools. The etcd was given TLS, and `recover --etcd` said that it served another cluster. With another prefix it succeeded with an empty roster, and every office was refused.

**Cause.** A registry that names no owner was known only by a roster in the folders, and that release's folders have none.

**Fix.** It is also known by a checkpoint that it lists and the folders have, or by its unchanged addresses and prefix. `recover` names any office in the checkpoint that no roster has. Reading the roster from the old etcd was rejected, since a move may be away from one that is not trusted.

**Tests.** `test_a_cluster_of_the_first_release_moves_to_its_own_etcd_with_its_roster` and `test_a_recovery_names_the_offices_that_no_roster_has`.

**Cost.** Such a cluster that moves to an empty etcd still has to invite its offices again. `test_a_cluster_of_the_first_release_keeps_its_offices_on_an_empty_etcd` is expected to fail.
