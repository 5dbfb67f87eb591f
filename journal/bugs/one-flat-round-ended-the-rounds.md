# One flat round ended an office's rounds

**Found by** working an old run through [the rule for stopping](../when-rounds-stop.md). The loss of an office's long numbers had gone 1.46, 1.22, 1.23 and 1.18, and the rule would have called it stuck at the third.

**Cause.** Any one lesson with no gain was the last, though a lesson's noise can hide a slow fall.

**Fix.** An office that had a lesson before the lowest weights, and has most of its answers wrong both there and now, may have two lessons in vain.

**Test.** `test_long_numbers_get_another_round_after_one_that_is_flat`. It was not run on real nodes.

**Cost.** One more round for an office that gained once and then stays mostly wrong, as the loser of a contradiction may. The lowest is still handed over.

That fix was undone for a while, when contradictions used all rounds. They had [another cause](a-contradiction-used-all-rounds.md).
