# A round of many offices taught almost nothing

**Found by** the run of 400 offices at full size. A round of 11,481 trips took their right answers from 7.7% to 10.5%. On one machine, 48 offices had 97 of 192 facts after three rounds.

**Cause.** A round's batch had room for every pupil, and for a 32nd of its trips. So it had 32 steps, or as many as the job's batch left it, however many facts it held.

**Fix.** [Its steps grow with the root of its trips.](../steps-of-a-round.md) The 48 offices then had 178 of 192. It has not been run again at full size.

**Test.** `test_a_round_of_many_pupils_has_many_steps_however_large_the_jobs_batch`.

**Cost.** Seven times the steps for 400 offices, each with its exchange and its anchors.
