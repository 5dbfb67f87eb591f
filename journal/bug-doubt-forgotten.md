# A ruin that a sample had seen was forgotten

**Found by** the independent retest of scores and verdicts. Five offices trained at a rate of 1.0, scored a checkpoint and went home. The operator stopped the job. It gave no word of the loss, and its export scored 11.7, against the base model's 2.24. With four offices, and so no sample, the job ended as diverged.

**Cause.** A sample may not end a job, so the leader dropped its scores and asked all offices at the next commit. If nobody answered, nothing was left of the rise.

**Fix.** The history keeps the scores, with `by_sample` set. Such a rise ends no job early, even after a regrouping, but it chooses the best for the export and the notice until enough offices overrule it. The first case now ends as diverged, and `export` exits 2. Five offices are no longer sampled, so only the tests reach the new rule.

**Cost.** One more field in `record.json`, which older records lack and need not have.

**Tests.** `test_a_ruin_that_a_sample_saw_counts_if_too_few_answer_the_recount` and `test_only_the_recount_ends_the_job`, in `tests/protocol/test_sampled_scores.py`.
