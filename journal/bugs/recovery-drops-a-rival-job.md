# `recover` dropped the registry's current job unasked

**Found by** the third independent test of the operator's tools. A server with jobs 2 and 3 was away during a recovery, and a new job 2 completed. `recover` with its folder exited 0, and `export --job 2` gave the other job's weights.

**Cause.** Rivals were sought only for the number of the job that becomes current. And the registry's current job was never kept as an earlier one, so what it had saved since was dropped even with no rival.

**Fix.** Every job of the registry and the folders is compared. For each number, the history that is furthest on counts. If a job with checkpoints would lose its number, `recover` refuses without `--checkpoint`, unless an earlier `--checkpoint` gave it up. A job that stops being current is kept as stopped.

**Tests.** `test_a_rival_of_an_earlier_job_is_not_dropped_unasked` and `test_what_the_registrys_current_job_saved_stays_when_a_later_job_returns`. The first case now refuses.

**Cost.** More recoveries need `--checkpoint`.
