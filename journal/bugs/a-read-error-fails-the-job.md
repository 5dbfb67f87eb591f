# A passing read error ended a job as failed

**Found by** the independent test of the core. The servers restarted while reads of the newest checkpoint gave EIO. The job stayed failed after the error had passed, though every copy was whole.

**Cause.** The search gives one answer for a damaged copy and for one that cannot be read.

**Fix.** Before it fails the job, the leader asks every server whether it is sure, as it does before it gives up a best checkpoint. Otherwise it waits, says why, and tries again.

**Test.** `test_a_job_waits_for_a_copy_that_cannot_be_read`.

**Cost.** A read error that lasts keeps the job waiting. `stop` then ends it as failed.
