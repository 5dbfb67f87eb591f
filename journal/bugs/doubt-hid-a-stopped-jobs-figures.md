# A doubt hid a stopped job's figures

**Found by** the independent test of verdicts. `status` showed nothing saved and no offices for a job that was stopped with no leader, and whose model was in doubt.

**Cause.** It read the figures from the checkpoint only if the ending had no notice, and such an ending had gained one.

**Fix.** It reads them for a doubted ending too, also after `approve`, and keeps the notice.

**Test.** `test_a_job_that_was_stopped_in_doubt_with_no_leader_has_its_figures`.
