# A fixed sample of the offices spoke for the job

**Found by** the independent retest of scores and verdicts. Three offices of twelve had tables that overfit, and nine had letters that kept gaining. With names that sort first by CRC-32, the three ended the job as diverged, 2 of 2 times. The export scored 2.25 and 2.83 on the nine's text, against 1.90 and 1.81 for the last checkpoint. With other names the job completed, but its curve said 0.85 where the true loss was 1.62. A diverged job's final figure is such a point.

**Cause.** A brief evaluation asked one office for each ten micro-batches since the last, at least four, and always the same ones. A best that they chose had only their scores, so a recount of all offices could not overrule them.

**Fix.** Every brief evaluation asks all offices that are there, up to 32. The first case then completed, 2 of 2 times. The first run's export scored 1.71 on the nine's text and 1.37 on the three's. Mixed 9:3 that is 1.63, on fresh text, where the curve said 1.51.

**Cost.** Up to eight times as many brief scores, of about 256 tokens each, in jobs that train little between evaluations. In the simulator, 32 offices with two micro-batches each took 10.4 s for 12 epochs, up from 9.7 s. With 20 each for four epochs, and 100 for one, the time was the same. It was not timed on real machines.

**Still open above 32 offices,** for lack of time: 17 of the sample can outvote all the others. Left to try: have all offices score the kept best before a rise counts. That needs the servers to score an older checkpoint. A diverged job's final figure would then be exact too. Drawing a new sample each time does not help alone, since only an office's own scores compare.

**Tests.** `test_a_minority_that_overfits_does_not_end_the_job` and `test_the_curve_is_that_of_all_offices`, in `tests/protocol/test_sampled_scores.py`. They pass with 12 offices, and are expected to fail with 70.
