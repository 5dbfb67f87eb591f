# The curve showed a ruined model at the best one's loss

**Found by** the independent retest of held checkpoints, as a lead: after a rescoring that nobody answered, a ruin stood on the curve at 3.30.

**Cause.** When no scorer had an earlier score on the same text, the curve was taken to have been level. Their next scores were drawn against that guess, even after they had scored the best.

**Fix.** No guess. Such scores make no point until one of those offices has scored weights that are on the curve, or scores beside an office that is on the curve.

**Tried.** At first only a rescoring of the base or the best counted. A resume after a reread scores its start instead, and the curve then stayed blank.

**Tests.** `test_a_ruin_that_nobody_could_compare_does_not_get_the_loss_of_the_best` and `test_new_text_joins_the_curve_at_weights_that_are_on_it`.

**Cost.** The curve has a gap where it had a guess.
