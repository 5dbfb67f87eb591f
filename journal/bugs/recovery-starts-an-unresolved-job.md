# A recovery started a job whose settings had never been derived

**Found by** the independent test of the operator's tools. A backup was made just after `submit`, two jobs trained, and `recover --checkpoint N` gave that work up. The job began again with release 0.1.0's rank, optimizer and rate.

**Cause.** The recovery kept the job's count of generations, so as to use none twice. Any count above 0 was taken to mean that the job had been resolved.

**Fix.** `Commit.has_begun` is false for a job that was taken back to a record which no leader has written. It gathers its offices again.

**Test.** `test_a_job_that_is_taken_back_to_before_its_start_gathers_its_offices_again`.

**Cost.** None.
