# An outdated or lost registry stranded or pruned checkpoints

- **Found by** the independent test of the operator's tools.
- **Showed as** whole checkpoints that no command could read, or a job that went back in silence and pruned newer ones.
- **Cause.** The registry was taken for the newest truth.
- **Fix.** 0.2.0 had most of it: see [recovery.md](../recovery.md). Two holes were left. A folder with no `registry.json`
  could not notice, so now a server refuses to start if such a folder holds a copy that its registry cannot have made.
  And the saved checkpoints that a recovery left behind, as on a server that was down during it, were pruned once the
  numbers passed them. They now stay as strays.
- **Tests.** `tests/operator/test_recovery.py`: `test_a_server_does_not_follow_the_registry_back_…` and
  `test_what_a_recovery_leaves_behind_is_never_pruned`. `tests/server/test_upkeep.py`:
  `test_a_folder_that_names_no_cluster_and_is_ahead_of_the_registry_is_refused`.
- **Afterwards.** Both scripts hold. They waited for a server to listen, and now run `recover` or `export` when it says that it waits.
- **Later.** Tests of this fix found [more](recovery-gives-up-saved-work.md), and [a copy that no note covered](unnoted-copy-pruned.md).
- **Cost.** One more field in the commit record. After `recover --checkpoint N`, the operator removes the later copies.
