# A later job went without a share that was down as it began

**Found by** the independent test of the offices. The job was "complete" with 150 of 599 lines, and nothing was named.

**Cause.** A job's first reading knew no mounts, so an empty mount point was an empty folder.

**Fix.** It takes the folders and mounts of the office's last job. One that is now unmounted, a broken link or failing is awaited, as if it had dropped out during the reading.

**Test.** `test_a_later_job_awaits_a_share_that_the_last_one_read`.

**Cost.** A share that has gone for good must be excluded, or its link or folder removed. The client names it.
