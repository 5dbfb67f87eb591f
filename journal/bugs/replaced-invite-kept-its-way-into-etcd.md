# A replaced invite kept its way into etcd

**Found by** the independent test of the operator's tools, from reading.

**Cause.** The list of revoked certificates had only those of revoked servers. So a thief of an invite could still change the roster after `invite --replace`.

**Fix.** The list has the certificates of every invite that has ended. A member's own is spared unless its server is revoked, since etcd may still need that member.

**Still open.** An older copy of the folder cannot list a certificate that it never saw, and a server keeps its member's. The command says so.

**Test.** The end of `test_no_copy_of_the_folder_however_old_takes_a_revocation_back`.

**Cost.** The operator has the list to install once more.
