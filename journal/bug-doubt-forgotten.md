# A ruin that a sample had seen was forgotten

**Found by** the independent retest of scores and verdicts. Five offices trained at a rate of 1.0, scored a checkpoint and went home. The operator stopped the job. It gave no word of the loss, and its export scored 11.7, against the base model's 2.24. With four offices, and so no sample, the job ended as diverged.

**Cause.** A sample may not end a job, so the leader dropped its scores and asked all offices at the next commit. If nobody answered, nothing was left of the rise.

**Open.**

**Tests.** `test_a_ruin_that_a_sample_saw_counts_if_nobody_answers_the_recount` and `test_only_the_recount_ends_the_job`, in `tests/protocol/test_sampled_scores.py`.
