# `--etcd-prefix` without `--etcd` was ignored

**Found by** the independent test of the operator's tools, by reading. `recover` exited 0 and left the cluster under its old prefix.

**Cause.** Only the three files were checked for a missing `--etcd`.

**Fix.** Another prefix is refused like them, in `init` too.

**Test.** `test_a_prefix_without_an_etcd_is_refused`.
