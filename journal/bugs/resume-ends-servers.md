# A `resume --set` that no server can honour ended them all

**Found by** the independent test of the operator's tools. After `server.memory_mib=0.001`, every server exited 2, which its unit does not restart.

**Cause.** Only a server knew the model's shape, and it took a job's mistake for its own.

**Fix.** The commit record has the shape, so `resume` makes the same check and refuses. Before the first generation the leader makes it, and ends the job as failed.

**Tests.** `test_resume_refuses_a_budget_that_holds_no_message` and `test_settings_that_no_server_can_honour_fail_the_job_and_end_no_server`. In the first case the servers stay up.

**Cost.** A `resume` that changes `server` or `wire` imports torch.
