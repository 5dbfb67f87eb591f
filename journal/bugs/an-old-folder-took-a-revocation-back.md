# An old copy of the operator's folder took a revocation back

**Found by** the independent test of the operator's tools. After `cluster` was restored, the next `revoke` wrote a `crl.pem` without an earlier revoked server. Installing it let that server back into etcd, and every command exited 0.

**Cause.** The list was the folder's own file plus the one server that was named. It was the only record of a revocation that was not merged with the registry.
A new member's folder got the same old list, and an invite for the revoked machine's host would have been given the revoked certificate.

**Fix.** `EtcdAuthority.of` brings the list up to date whenever it is opened: the file, the serial numbers in the registry, and the certificates of every server that the roster has as revoked. It writes back what the registry lacks.

**Not chosen.** The roster alone. A folder from before the server's invite never had its certificate.

**Test.** `test_no_copy_of_the_folder_however_old_takes_a_revocation_back`.

**Cost.** One registry key for each revoked certificate. A revocation is still lost if the folder and the registry are both older than it.
