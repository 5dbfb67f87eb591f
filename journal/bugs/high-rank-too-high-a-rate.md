# A high rank got too high a rate

**Found by** the independent test of users' reports. With only `lora_rank = 256`, pythia-14m's held-out loss went from 3.81 to 3.95, and the model was withheld. At 128 it lost 0.034.

**Cause.** The rate stopped falling with the rank at a quarter of the model's width. [That was measured](../rank.md) only up to half of the width, the most that a job derives, and was used for any rank.

**Fix.** The rate is level only between those two. Beyond them it follows the root of the rank, as it does below. The same job then went from 3.81 to 3.77, in one run. A root that goes on from half of the width would have had no step in it, but gives 1.4 times the rate that was tried.

**Test.** `test_beyond_the_ranks_that_are_derived_the_rate_falls_with_the_root_of_the_rank`.

**Cost.** None for a derived rank. A job that has begun keeps its rate.
