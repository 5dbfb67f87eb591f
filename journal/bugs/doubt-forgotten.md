# A ruin that a sample had seen was forgotten

**Found by** the independent retest of scores and verdicts. Five offices trained at a rate of 1.0, scored a checkpoint and went home. The operator stopped the job. It gave no word of the loss, and its export scored 11.7, against the base model's 2.24. With four offices, and so no sample, the job ended as diverged.

**Cause.** A sample may not end a job, so the leader dropped its scores and asked all offices at the next commit. If nobody answered, nothing was left of the rise.

**Fix.** There is [no sample](sample-speaks-for-the-job.md) now, and so no recount. A rise that most offices see counts at once.

**Tests.** `test_a_rise_is_put_to_all_offices` and `test_a_rise_still_counts_if_nobody_is_there_to_score_the_last_checkpoint`.
