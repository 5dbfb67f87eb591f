# A held-out loss that rounded below zero cut an honest office off

**Found by** the independent retest of the core, in six of seven runs on one-word answers. The server refused the score as malformed and closed the connection, so the score and the trips in flight were lost.

**Cause.** The sum of certain answers' losses can round below 0, and a score may not be negative.

**Fix.** The office sends 0.

**Test.** `test_a_held_out_loss_that_rounds_below_zero_is_sent_as_zero`. **Cost:** none.
