# `recover` refused a checkpoint that was on the disk

**Found by** the life cycle's simulator.

**Cause.** A step back took only what some record listed.

**Fix.** It also takes a good copy whose own timeline shares an ancestor with the job. Without a number nothing changes, so saved work on a server that was down can still leave the job until the operator names it.

**Tests.** `test_a_step_back_takes_a_good_copy_of_this_job_that_no_record_lists`.

**Cost.** Such a recovery reads every copy in the folders.
