# An update that overflowed was skipped, yet counted as learnt

**Found by** the independent test of the operator's tools, with a base model made so that one layer's gradient overflows. The job ended as complete, and that layer had not moved.

**Cause.** The optimizer skipped a step whose length was not finite, after the ledger had taken its micro-batches. 0.2.0 declines and reports a trip that overflows at either side.
The skip remained for a sum whose square overflows in fp32, and for a gradient that a rehearsal or a package's correction spoils after the checks.

**Fix.** Lengths are taken in fp64, so any finite sum is clipped and applied. A pass's gradient is checked again after those two changes. The skip is gone: a server that still met such a sum would stop, and the tier roll back.

**Tests.** `test_a_gradient_whose_square_overflows_is_clipped_like_any_other`, `test_an_overflowed_gradient_is_never_skipped_in_silence_and_spoils_nothing` and `test_a_gradient_that_overflows_after_its_pass_takes_its_trips_with_it`.

**Afterwards.** That job ends as diverged with nothing saved, and its office is told that its numbers overflowed. The first case then stops at `export`, which has nothing to write.

**Cost.** None.
