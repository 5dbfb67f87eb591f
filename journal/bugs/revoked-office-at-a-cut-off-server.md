# A revoked office trained for five minutes at servers without etcd

**Found by** the project's own design: it was the price of [training through an outage](../registry-outage.md). After a recovery into a new etcd, `revoke` even succeeded meanwhile.

**Cause.** Servers that are cut from etcd cannot tell that from its being down, and trained on an old roster.

**Fix.** A server serves offices only on a roster that it has read in the last 12 s (`outage.knows_roster`). The generation still lasts five minutes, so an outage undoes nothing, and the leader counts
no absence meanwhile. Offices are thereby also free to join a generation that other servers have begun.

The independent test of this fix found that an outage during the last save then left the model unscored: the wait for offices that had just left ran out while they were kept out. It now counts
from when they may come back.

Training on while etcd's members refuse connections was considered and not built: a firewall or a dead proxy gives the same refusal.

**Cost.** An outage of etcd stops training from its 12th second. Release 0.3.0 kept 0.99 of its goodput through one of two minutes. The members' lease and the long wait of `revoke` stay, for servers of that release.

**Tests.** `test_a_server_that_nobody_can_tell_of_a_revocation_serves_no_office`, and in `tests/protocol/test_membership.py`. The simulator required training all through an outage. It now requires that no
server keeps an office for 16 s of one, and that training is back within 20 s of its end with nothing undone.
