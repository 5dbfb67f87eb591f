# A round of many offices taught almost nothing

**Found by** the run of 400 offices at full size. A round of 11,481 trips took their right answers from 7.7% to 10.5%. On one machine, 48 offices had 97 of 192 facts after three rounds.

**Cause.** A round's batch had room for every pupil, and for a 32nd of its trips. So it had 32 steps, or as many as the job's batch left it, however many facts it held. And a trip had each fact twice, the rate was prose's, an office with many facts had one pass, and the noise of a few heavy anchors drowned the lesson.

**Fix.** [Its steps grow with the root of its trips.](../steps-of-a-round.md) The 48 offices then had 178 of 192. A lesson now also has each answer once in a step, and a round with little to undo has longer steps, lighter anchors and no lag. In one process and with no anchors, 400 offices then had 99% in a new wording, after 6.4 passes.

**Tests.** `test_a_round_of_many_pupils_has_many_steps_however_large_the_jobs_batch`, `test_an_answer_in_several_wordings_is_in_each_step_once`, and those with `hast` in their names.

**Cost.** Seven times the steps for 400 offices, each with its exchange and its anchors. A fifth to two fifths of prose's gain in a short job.
