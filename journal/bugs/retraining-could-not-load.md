# `remove` submitted a job on which every server exited

**Found by** the independent test of the operator's tools: the last job, on a merged export, had a lower rank than the clean ancestor's adapter.

**Cause.** The retraining joined one job's settings to another's adapter, and skipped `check_new_job`.

**Fix.** It takes the clean adapter's targets and at least its rank, and is checked like any job. And a leader whose first weights do not load ends the job as failed, with the cause, so that the servers stay up.

**Tests.** `test_a_pilots_retraining_fits_its_clean_start_and_takes_in_nobody_new`, and `test_a_job_whose_start_does_not_fit_ends_as_failed_and_the_servers_stay_up`.

**Cost.** `remove` loads the model once.
