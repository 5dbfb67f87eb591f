# A reread teaches a sorted list again

**Found by** an earlier review, and known in release 0.3.0. It is open.

**Cause.** A short line is known by the lines above it, so sorting makes every one new. The old ones are erased, and those that were learnt are learnt once more.

**A failed attempt.** A short sentence of three words or more was known by its words alone. The sorted list then stayed as it was. But a rent roll lost its second "Paid in full.", and when two tenants' states were exchanged, the old answer stayed under the first tenant.

Exchanging two answers is also only a new order of the same lines. So a rule that passes over new orders keeps wrong answers, which is worse than teaching right ones twice.

**Test.** `test_a_list_that_is_only_sorted_is_not_taught_again` is the expected failure.
