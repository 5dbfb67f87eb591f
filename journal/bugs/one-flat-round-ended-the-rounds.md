# One flat round ended an office's rounds

**Found by** working an old run through [the rule for stopping](../when-rounds-stop.md). The loss of an office's long numbers had gone 1.46, 1.22, 1.23 and 1.18, and the rule would have called it stuck at the third.

**Cause.** Any one lesson with no gain was the last, though a lesson's noise can hide a slow fall.

**Fix.** An office that had a lesson before the lowest weights, and has most of its answers wrong both there and now, may have two lessons in vain.

**Test.** `test_long_numbers_get_another_round_after_one_that_is_flat`. It was not run on real nodes.

**Cost.** One more round for an office that gained once and then stays mostly wrong, as the loser of a contradiction may. The lowest is still handed over.

**That fix was undone, so this is open.** Two offices that contradict each other also have most wrong, and got the second round too. `test_a_contradiction_is_named_and_holds_nobody_up` then ran nine rounds, and passed its time limit on a busy machine. The test above is expected to fail again.

**That was the wrong cause.** With the fix undone, four runs had 1, 1, 7 and over 7 rounds. Why contradicting offices go on is not traced. The test asserts no number of rounds, and its time limit was raised from 300 to 900 s, which mends nothing.
