# A job that was stopped with no leader showed nothing saved

**Found by** the second independent test of the operator's tools. The server was down, the job was stopped, and the next was submitted. `status --job 1` gave 0 of 0 micro-batches and no offices, for a checkpoint of 360 steps.

**Cause.** With no leader to report, the job's final status is an empty one.

**Fix.** `status` takes the figures from the checkpoint's record. If no copy can be reached, the notice says so.

**Test.** `test_a_job_that_ended_with_no_leader_shows_its_checkpoints_figures`. The first case now holds.

**Cost.** Each such command fetches the checkpoint once.
