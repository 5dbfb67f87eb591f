# A job that waited for its checkpoint said that nothing was saved

**Found by** the review of the known issues. While no server that was up had the checkpoint, `status` showed 0 steps saved.

**Cause.** Only the checkpoint had that count.

**Fix.** Each save puts its steps and tokens into the commit record, under the checkpoint's name. A status that has no checkpoint at hand reads them there, also that of a job which ends with no leader.

**Test.** `test_a_job_that_waits_for_its_checkpoint_does_not_say_that_nothing_is_saved`.

**Cost.** Two numbers for each kept checkpoint. One that an earlier release saved, or that a recovery found only in a folder, has none.
