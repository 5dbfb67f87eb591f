# A derived lag halved the steps that teach answers

**Found by** [the main job by the deployment route](../deployed-job.md), which has the runs.

**How it showed.** A complete job with a clean audit gave 78% of its offices' answers, and 75% in a second run. Four and six offices gave half or less.

**Cause.** Looser packing gave the job more versions, and so a derived rate of 2.5e-3. That is the highest rate that derives a `max_lag` of 1.
Nearly every gradient then had a lag of 1, for which SOAP halves the step, damps more and warms up for longer. Over the first 378 versions of the second run, the lag's factor averaged 0.50.
The lag had been scored only on prose, where it costs a few percent of the gain. pythia-14m is too narrow to get one, so the study of absences could not show it.

**Fix.** No lag is derived if any office's micro-batches are mostly prompts and padding. Such an office stays in the sample by which a grown job is derived again.

**Not kept.** Answers were also learnt sooner in one process with no shorter step for few tokens, or with each sum divided by the mean micro-batch's tokens. On pythia-14m those cost 31% and 20% of prose's gain, in one run each.

**Cost.** Busy servers wait at each version of such a job. It was not timed again. These are earlier figures for 16 servers and a batch of 128:

| trips a second | no lag | with a lag |
|---|---|---|
| [Real nodes with sleeps for passes](../version-waits.md), 48 offices | 9.8 | 11.8 |
| The simulator, 400 offices and four lanes, as a share of the most | 60% | 99% |
| [`plan`'s model](../merges-beside-steps.md), 400 offices at deep cuts | 12.1 | 25.3 |

So one office of chats can halve the pace of the largest job. A `train.max_lag` that the job sets is still obeyed.

**Open.** These keep their lag. What they lose was not measured, and `train.max_lag = 0` avoids it.

- A job whose only offices of chats come after it began. Servers learn only a latecomer's size, so a fix needs a new field in its account. `test_a_lag_ends_when_an_office_comes_late_with_a_few_chats` is expected to fail.
- A job in which every office with chats has more micro-batches of prose.
- A job that an earlier release began with a lag.

**Tests.** `test_no_derived_lag_shortens_the_steps_of_an_office_that_teaches_answers`, `test_a_job_that_teaches_answers_gets_no_lag_as_it_grows`.

**Later.** [Rounds](../rounds.md) replaced this rule and its three tests. A job with chats has its lag again.
