# A job that 0.5.0 started from a reciting model is not held (open)

**Found by** the independent test of the operator's tools. The heir was submitted on 0.5.0, and ended after the upgrade. An office fetched it with no `approve`, and it recited.

**Cause.** The hold rests on `model.start_recited`, which only `submit` sets. Release 0.5.0 held no heir either.

**Fix to try.** `ancestry.trace_bases` finds old jobs' teachers at `upgrade --finish`, and could store such a finding too. No attempt yet.

**Test.** `test_finishing_an_upgrade_holds_the_heir_of_a_reciting_model`, as an expected failure.
