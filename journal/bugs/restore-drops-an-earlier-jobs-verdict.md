# After a restore, a diverged earlier job handed over a ruined checkpoint

**Found by** the third independent test of the operator's tools. Job 1 had diverged at checkpoint 20, and its model was 8. After a `submit`, the servers were lost, and `recover` went back to a backup that ended at 19. `export --job 1` then gave 19, and the next backup removed 8.

**Cause.** A verdict holds only while its checkpoint is the newest. The current job is scored again after a recovery, but an earlier one never is.

**Fix** (`Commit.judged_by`). An earlier job keeps the registry's choice of a model if that is not after its new end, and otherwise the folders'. If the chosen checkpoint is lost, the best that is left stands in.

**Test.** `test_an_earlier_job_that_is_taken_back_keeps_its_verdict`.

**Cost.** None.
