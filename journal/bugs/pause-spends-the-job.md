# Pausing a lone server spent the job's limit and the offices' grace

**Found by** the second independent test of the core. After a pause of 70 s, a job with `max_seconds = 60` ended at once, with 8 s of training. An office that was off for 29 s around it lost a grace of 60 s.

**Cause.** The leader charged all the time since its last sweep. With several servers a pause ends the generation, and that time is rolled back.

**Fix.** Sweeps are a second apart, so at most 3 s of a gap count.

**Test.** `test_the_leaders_own_pause_spends_neither_the_limit_nor_a_grace`. In one run each, the first case went on to 2,330 steps from 256, and the second ended as complete.

**The same mistake elsewhere.** The same test found that the clock also ran while a resumed job gathered its offices, which could spend the whole limit. It now starts with training: `test_the_wait_for_offices_after_a_resume_does_not_spend_the_limit`. That case then made 1,090 more steps, up from none.

**Cost.** A leader that is starved for over 3 s at a time runs a little past `max_seconds`.
