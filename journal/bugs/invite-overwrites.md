# `invite` overwrote another cluster's invite

**Found by** the independent test of the operator's tools. Inviting `server-0` to a second cluster from the same folder replaced the first cluster's `server-0.invite`, which is that server's only credential. At its next start it joined the wrong cluster.

**Cause.** An existing file was replaced if it was an invite of the same name, whoever had made it.

**Fix.** `Cluster.has_written` compares the root certificate too. `--replace` does not lift this.

The other removals and replacements in `operator/cluster.py`, `wire/`, `client/` and `records/` were read for the same mistake. `init` [had it](second-init.md). The rest touch only fixed names in a node's own folder or cache, and an office's folder is refused if its credentials are another cluster's or another name's.

**Test.** `test_another_clusters_invite_is_never_overwritten`. In the first case the invite is now untouched. No cost.
