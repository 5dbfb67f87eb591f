# A fixed sample of the offices spoke for the job

**Found by** the independent retest of scores and verdicts. Three offices of twelve had tables that overfit, and nine had letters that kept gaining. With names that sort first by CRC-32, the three ended the job as diverged, 2 of 2 times. The export scored 2.25 and 2.83 on the nine's text, against 1.90 and 1.81 for the last checkpoint. With other names the job completed, but its curve said 0.85 where the true loss was 1.62. A diverged job's final figure is such a point.

**Cause.** A brief evaluation asked one office for each ten micro-batches since the last, at least four, and always the same ones. A best that they chose had only their scores, so a recount of all offices could not overrule them.

**Open.**

**Tests.** `test_a_minority_that_overfits_does_not_end_the_job` and `test_the_curve_is_that_of_all_offices`, in `tests/protocol/test_sampled_scores.py`.
