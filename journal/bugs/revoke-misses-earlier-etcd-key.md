# `revoke` exited 0 while an earlier invite's key opened etcd

**Found by** the independent test of the operator's tools, on 0.2.0. A server was invited with the operator's key for etcd, then again with its own. Once its own was on etcd's list, `revoke` exited 0.

**Cause.** The operator's folder kept only the last key of each server, and a new invite takes back no key for etcd.

**Fix.** It keeps them all, and `revoke` tries each. A server that 0.1.0 invited counts as having had the operator's.

**Test.** The end of `test_revoking_a_server_fails_until_etcd_refuses_it`. The first case holds.

**Cost.** Revoking such a server needs new certificates for etcd, or `--erased`.
