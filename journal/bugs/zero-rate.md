# Steps after an absence were applied at a rate of 0

**Found by** the independent test of the core. When all offices had been away for 10 s, their first steps changed no weight and were called saved: 112 of 727 micro-batches over three returns.

**Cause.** The rate is cut to the share of the text that is here. That was 0, and was renewed only once a second.

**Fix.** The leader takes attendance before it closes a version, if an absent office is back. With nobody here, the share keeps its last value.

**Tests.** `test_the_first_steps_after_an_absence_have_the_whole_rate`. The first case gives 0 of 1,365.

**Cost.** One more count of the offices' work after a return.
