# Giving up a later job lifted an earlier job's hold, and used its generation again

**Found by** the independent retest of the server tier's fixes. `recover --from backup --checkpoint N` gave up job 2, while a server ran. Job 1's held model could then be fetched, and job 1 went on in a generation that it had used, so `audit` reported steps applied twice.

**Cause.** A waiting server's word spoke only of its current job.

**Fix.** The word has every job's position, and names the held ones. After a step back, each job's counters go past all that a server has seen. `recover` names a job that it gives up.

Two suspicions of the same test were real. A running server now restarts when a recovery changes an earlier job's settings, where it used to ignore the hold. A recovery that is refused because the job has just saved puts the settings back.

**Tests.** `test_giving_up_a_later_job_keeps_an_earlier_ones_hold_and_numbers`, `test_a_running_server_learns_of_a_hold_that_a_recovery_gives_an_earlier_job` and `test_a_recovery_that_is_refused_leaves_the_settings`.

**Cost.** The word gains `positions` and `held`. A refused recovery's settings and dismissals stand for a moment, and a `dismiss` in that moment is undone with them.
