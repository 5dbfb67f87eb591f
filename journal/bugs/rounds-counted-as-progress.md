# A round's trips counted as the job's progress

**Found by** the independent test of the model that is handed over, and at full size. With 35% of the main pass done, a step had 0.57 of the rate where the schedule gives 0.82. With 400 offices, `status` said 70% at 40%, and the half-way round began at once.

**Cause.** `Measures` had one count for what is saved and for how far the job has come. Lessons were in both the trips done and the trips expected, so each early round moved the ratio towards 1. The data plan's bound on claims had them in its trips done too.

**Fix.** Progress counts the main pass alone, and stands still during a round. A round still spends `max_tokens` and `max_seconds`, since those bound the whole job.

**Test.** `test_an_early_round_is_no_part_of_the_jobs_progress`.

**Cost.** `status` shows no time left during an early round.
