# `revoke` lets go of the only copy while the registry is lost

Data is lost if the operator then wipes the machine, as exit 0 allows.

- **Found by** the independent test of the fixes to backup and recovery, on separate processes.
- **To repeat.** With etcd, train on s0 and stop the job. Invite s1, and leave it off. `revoke cluster s0` exits 2. Restart etcd
  with no data. `status` says that the registry has lost its data, but the same `revoke` exits 0. It showed in 2 runs of 2.
  With etcd's data kept, it refused.
- **Cause.** `revoke` in `operator/holdings.py` never calls `require_current`. `refresh` writes the roster back, and the empty
  commit record lists nothing to hand over. By reading, a restored registry hides the later checkpoints in the same way.
- **Fix.** `revoke` of a server requires a current registry, unless `--now` is given. That is also its cost. The first case held in one run. It has had no independent retest.
- **Test.** `test_revoke_does_not_go_by_a_registry_that_has_lost_its_data` in `tests/operator/test_recovery.py`.
