# A job that was changed while it gathered derived its keys from the old sizes

**Found by** the independent test of the operator's tools. After `resume --set train.sequence_length`, the batch and rate differed from those of the same job from `submit`.

**Cause.** An office's profile counts micro-batches of the shape that it was told. The server also kept the layouts and its own speed from the old settings.

**Fix.** A server notes that shape in the profile, as `trip_tokens`, and scales sizes and speeds to the job's. It rebuilds the layouts and times itself again when the job changes.

**Rejected.** Asking the offices again, since the job would then wait for any that had left.

**Test.** `test_a_job_that_changes_while_it_gathers_is_resolved_from_its_new_sizes`.

**Cost.** The scaled figures are estimates, and rougher for chats than for documents.
