# A recovery lost the approval of an earlier job

**Found by** the independent test of the operator's tools.

**Cause.** A server read the earlier jobs once, so its copy of the registry never had that order. Apart from that, two copies of the operator's folder numbered their commands each by itself.

**Fix.** Each look asks whether an earlier job has changed. A command's number is at least the Unix time, which orders two folders as far as their clocks agree.

**Tests.** `test_a_running_server_keeps_the_approval_of_an_earlier_job_for_a_recovery` and `test_a_stop_from_another_folder_outranks_an_earlier_resume_that_the_registry_lost`.

**Cost.** One more request to the registry in each look, once there are earlier jobs.
