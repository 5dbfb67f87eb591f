# One broken link to the leader stopped all saving

**Found by** the independent test of the server tier. Of three servers, one could not reach the leader, so every checkpoint had two copies. The third reached both, and could have led.

**Cause.** A leader stood down only if most servers could not reach it.

**Fix.** A server that cannot dial the leader leaves a short lease in the registry. A leader that lacks servers for its copies reads those, names them in `status`, and stands down after 8 s.
It does so again only after two minutes, then four, up to an hour, and meanwhile the others get a second's start for the lease.

Counting the servers that are alive was rejected: one that is loading its model looks the same, and a leader would give up all unsaved work for it. A start of 6 s failed in the
simulator: a server that nobody could reach kept winning the lease, and a regrouping took 36 s.

**Tests.** `test_three_servers_save_when_only_one_of_them_reaches_both_others` and the two after it. The first case had no commit in 60 s, and now has 9, with the third server leading.

**Cost.** If no server can reach the third, each try is a rollback of work that could not be saved.
