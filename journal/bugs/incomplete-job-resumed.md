# A resumed incomplete job turned its missing office away

**Found by** the independent tests of the operator's tools and of the core. The job ended again 15 s after `resume`.

**Cause.** The office's absence was in the checkpoint, and its grace stayed spent.

**Fix.** Resuming an incomplete job marks the commit record, and generations ignore the saved absences until the next checkpoint. Unless it adds epochs, it also clears dismissals, since nobody else has work. A stop and a resume renew nothing.

**Tests.** `test_an_incomplete_job_that_is_resumed_waits_again`. Both first cases end as complete. One failed once, on cores so crowded that the office took over 40 s to start, with 25 s of grace left.

**Cost.** After a resume, an office that is gone for good must be dismissed or revoked, or is awaited for another grace.
