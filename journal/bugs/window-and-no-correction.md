# The window at K = 0, and `correction = "none"`

**Found by** the independent test of the core, and by the studies of [staleness](../staleness.md).

**The window.** Overlap with K = 0 kept six trips in flight, where the docs say K + 1. The cap was lifted for a bound of 0, and not for sync mode, for which that was meant.
It now goes by the mode, and the first case has one in flight. Test: `test_overlap_with_a_bound_of_0_has_one_trip_in_flight_whatever_its_window`. Such a job is slower: sync mode with a set `window` does what it did.

**No correction.** Gradients that are ten versions old diverge at 5e-4, where the docs said only that they learn less. A fifth of that rate was stable, so the derived rate is now divided by K/2.
A rate that the job sets is obeyed, and the docs now say that it can diverge. Test: `test_with_no_correction_the_rate_falls_with_the_age_that_is_allowed`.
pythia-14m with 16 offices then gained 0.10 nats, where `refresh` gains 0.24.
