# `audit` reported violations in sound jobs

**Found by** the independent test of the operator's tools, in three forms.

1. A server came back with an older copy of its folder. `audit` said that steps were merged without the server's half.
2. A server was killed, and `stop` and `submit` followed. `audit --job 1` said that accepted work was never ended.
3. A recovery took a job of two epochs back to its start. `audit` then missed the server's half of its second epoch.

**Cause.** A log counted as whole if it had its generation's beginning. An ending that `submit` or `recover` had written counted as a job at rest. With no checkpoint left, an epoch's length was unknown, so trips were numbered wrongly.

**Fix.** Each member logs a `cut` before it syncs its log for a checkpoint. A log that lacks the cut of its generation's last checkpoint is named under "Not checked". Doubting every server that died would have weakened the audit of every crash. A job is at rest only if its record says that no generation was running. The halves of an office that no checkpoint has are named under "Not checked".

**Tests.** `test_a_log_that_came_back_from_an_older_copy_is_named_and_is_no_violation`, `test_a_job_that_ended_with_no_leader_may_have_unended_work` and `test_a_job_that_was_taken_back_to_its_start_is_not_blamed_for_its_later_epochs`.

**Cost.** One more line for each server and checkpoint. `resume` gains `logs_cuts`, and older logs are judged as before.
