# Replacing the servers stranded a base model or a starting adapter

**Found by** the independent test of the operator's tools. `fetch --job 1` found no base model, and a job with a late office could not end.

**Cause.** A new server got only what it needed at that moment, and `revoke` handed over only checkpoints.

**Fix.** Every server gets the base model and starting adapter of every job that has a checkpoint. `revoke` hands them over too, and refuses to let the only copy go. `status` sends those of any job that no server has.

**Test.** `test_a_new_server_gets_the_files_of_every_job_from_an_old_one`, `test_a_server_with_the_only_copy_of_a_base_model_is_not_let_go`.

**Cost.** A new server needs disk for earlier base models, and each start checks them in the background. `revoke` waits for their transfer. Neither was timed.
