# A second `recover` went on from work that the first had given up

- **Found by** the independent test of the fixes to backup and recovery, as a lead. It was then shown on separate processes.
- **To repeat.** Back up at N, and train through three more generations. Put the server's folder aside, lose the registry, and
  recover from the backup with `--checkpoint N`. Save once more. Then recover with both folders. The job went on from checkpoint 21
  of the old history, and left the newly saved 8 behind.
- **Cause.** The copies of all folders were pooled, and judged by number and generation. Both repeat once the registry has been lost.
  Likewise a job that was given up came back beside the job that had since taken its number.
- **Fix** (`operator/folders.py`). Each folder's copies are judged with its own record. They extend a commit only if that record is an ancestor
  and has missed no step back. Older ones are listed only if they are ancestors. `--checkpoint` can still name a checkpoint that another history
  saved, and then takes that lineage. A job is restored only if no other has its number.
- **Tests.** In `tests/operator/test_recovery.py`: `test_a_second_recovery_brings_back_nothing_that_the_first_gave_up`,
  `test_a_job_that_was_given_up_does_not_take_its_number_back` and `test_a_backup_of_a_history_that_was_saved_past_can_be_named`.
- **Afterwards.** The second recovery left the list as it was.
- **Cost.** None.
