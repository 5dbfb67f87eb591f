# `backup` pruned the only copy of saved work

- **Found by** the independent test of the fixes to backup and recovery, as a lead. It was then shown on separate processes.
- **To repeat.** Stop, and take an image of `cluster` and the server's folder. Train on, and back up. Put the image back, train past the
  backup's number, and back up again. It exited 0, and the first history's model was gone.
- **Cause.** `backup` took a higher number for a descendant. It also compared only the current job.
- **Fix.** It removes a checkpoint only if the new record came by way of it (`backup_strays` in `storage/ownership.py`). Others stay as
  strays, and it names them. `recover --checkpoint` now marks the lineage, so what that gave up is no ancestor either. A registry
  with less of an earlier job than the backup is refused, by the servers' rule.
- **Weighed.** Refusing would leave the new history with no backup until someone reads the daily run's output.
- **Tests.** `test_a_backup_gives_up_a_checkpoint_only_for_its_descendant` and `test_a_backup_is_not_overwritten_with_less_of_an_earlier_job`
  in `tests/operator/test_recovery.py`.
- **Afterwards.** Both of the first history's checkpoints stayed.
- **Cost.** The operator removes the strays.
