# The operator lost the cluster when all of etcd's members were replaced between two commands

**Found by** a suspicion of the second independent test of the core. The only member was replaced with `etcdctl`. The job went on saving, and `status` exited 2, since the registry did not answer.

**Cause.** The operator's folder learnt members only from members that it knew.

**Fix.** If none answers, a command asks the servers of its own roster, as a server does. It passes over any that is shown as revoked, and etcd must still have a certificate of the same authority.

**Test.** `test_the_operator_learns_from_a_server_where_etcd_has_gone`. In the first case `status` and `backup` now work, and so does `stop` once the server is down.

**Cost.** One more read for each command. With etcd silent, a command takes 2 s a member and up to 5 s longer to fail.
