# A server pruned another cluster's checkpoints

- **Found by** a test of whole jobs. The invite's half of this bug has its own file.
- **Showed as** a server that joined a new cluster with its old folder, and removed the earlier job's checkpoints.
- **Cause.** Pruning went by numbers alone. 0.2.0 noted the strangers in `registry.json`, but pruned them all the same.
- **Fix** (`storage/ownership.py`). A folder that names another cluster and holds a checkpoint is refused. One that names
  none, as those of 0.1.0, is adopted: what the registry does not list becomes a stray, which is named in the log and
  never removed. Pruning goes by a record that already has its strays. `backup` had the same fault in an `--out` that
  held only `checkpoints/`, and follows the same rule.
- **Tests.** `tests/operator/test_recovery.py`: `test_another_clusters_folder_and_its_leftovers_are_not_used`, which
  used to expect the folder to be taken over, and `test_a_backup_removes_no_checkpoint_that_it_did_not_write`.
  `tests/server/test_upkeep.py::test_a_folder_that_names_no_cluster_keeps_what_the_registry_does_not_list`.
- **Afterwards.** Both scripts hold: 2 of 2 checkpoints were left. One now removes the first invite itself, which `invite` refuses to overwrite.
- **Cost.** A machine that moves to a new cluster needs its old folder moved away. An upgrade can leave a few strays for
  the operator to remove. To export a stray, copy its `checkpoints/` into an empty folder and give that to `export`.

Every other removal in `storage/`, `server/` and `operator/recovery.py` was read. Drafts, damaged copies and old parts of a log are this program's own by name. One unconditional write was wrong: a
`recover` that turned out not to be needed had already undone a stop or a new setting
(`test_a_recovery_that_is_not_needed_undoes_no_command`).
