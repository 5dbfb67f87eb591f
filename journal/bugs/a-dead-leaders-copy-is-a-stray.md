# After a leader's death, `status` warned of lost work for the rest of the job

- **Found by** the main job's run at full size, with a leader killed.
- **Showed as** "Checkpoints that the registry does not list ... may hold saved work", for a checkpoint that was never committed.
- **Cause.** The leader had stored its copy and died before the commit. Back up, it could not tell that from [a commit that a restored registry had lost](unnoted-copy-pruned.md).
- **Fix.** It need not tell. If the survivors salvage the same generation at that checkpoint's version or later, then the copy holds no work that the job lacks, committed or not.
  Their leader had heard the checkpoint sealed, so the salvage's commit names it by its digest, under `superseded`. Such a copy is no stray, also if it was taken for one a moment before.
- **Weighed.** Noting each salvage's generation and version instead. A restore uses those numbers again, and a copy does not have its generation's mark.
- **Tests.** `test_a_dead_leaders_copy_is_no_stray_once_the_survivors_have_saved_its_work` in `tests/system/test_system_survivors.py`, and the rule's edges in `tests/server/test_salvaging.py`.
- **Cost.** Up to sixteen more references in the commit record.
- **Left.** After a rollback, such as when all servers die between a store and its commit, nothing shows that the copy was unsaved. It stays, and is named.
