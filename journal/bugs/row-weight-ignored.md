# A row's weight was ignored

**Found by** the independent test of the offices. A pair with `"weight": 0`, `"weight": 0.5` or `"train": false` was taught in full.

**Cause.** Only messages were asked for a weight.

**Fix.** A chat's own row is asked too, and is skipped and named. Only a number counts as a weight, and a `loss` of 0 may be a sum. Prose has no weight.

**Tests.** `test_a_row_that_is_marked_as_not_to_be_learnt_is_named` and the next.

**Cost.** A pair whose `weight` is a parcel's is skipped, and named.

**Regressions,** found by the independent retest of the readers. A tick box headed "Loss" or "Training" marked its row as bad, so only `weight` and `train` count on a row: `test_a_tick_box_about_something_else_marks_no_bad_answer`.
A reread erased rows that had gained a weight of 72, which now counts as a fault: `test_a_row_that_can_no_longer_be_read_keeps_its_text`.
