# A resumed job gathered its offices while `status` said that it was training

**Found by** the last check of the promises. With one office away, each server fault before the first save began the wait again: 135 s with two restarts. `status` said that half of the others' text was held back, while all was.

**Cause.** A resumed job gathers in each generation until it has saved new work, and no notice covered that.

**Fix.** The notice says so, and so does the manual. `test_the_status_says_that_a_resumed_job_is_gathering` shows it. An independent retest saw it appear and clear. The first case still idles for 136 s.

**Left as it is.** The wait itself. It costs only time, and `dismiss` ends it.

**Then.** The leader puts the time gathered in the commit record, after 3 s and then at most a tenth of `clients.gather_seconds` apart. The next generation waits only for the rest, or 15 s for offices to return if that is more, and not at all once it is used up. `test_restarts_do_not_renew_a_resumed_jobs_gathering` tests that.
