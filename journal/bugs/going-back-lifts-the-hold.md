# Going back to a backup lets offices fetch a model that was held back

- **Found by** the independent test of the fixes to backup and recovery, on separate processes.
- **To repeat.** Stop a job at checkpoint N, and back it up. Run `resume cluster --set clients.fetch=approved`, train five
  checkpoints more, and stop. `fetch` is refused. Replace the server's folder with the backup, and keep the registry. Run
  `recover cluster --from backup --checkpoint N`, train on, and stop. `fetch` exits 0, though nothing was approved. It showed in
  2 runs of 2. With the hold set before N, it was refused.
- **Cause.** If the newest commit no longer lists the checkpoint, `_job` in `operator/recovery.py` takes the job from the
  checkpoint's files, and `recover` writes it over the registry's. By reading, every other later setting goes back too.
- **Fix.** The newest job that is known stays, unless the chosen checkpoint is later still. It costs nothing. The first case held in one run. It has had no independent retest.
- **Test.** `test_going_back_to_a_backup_keeps_the_model_held_back` in `tests/operator/test_recovery.py`.
