# `invite` and `status` did not send the base model that `init --model` was given

**Found by** the independent test of the operator's tools, with a model that is on no hub. The server waited, and `status` asked for a copy.

**Cause.** They looked in the cluster's folder, the job's and the hub's cache, but not where `--model` had been.

**Fix.** They look there too.

**Test.** `test_a_server_is_sent_the_folder_that_the_job_was_given`.
