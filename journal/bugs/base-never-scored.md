# The base model was never scored if the first offices were late

**Found by** a run of the tests on crowded cores: in `test_status_says_why_each_box_is_not_at_work`, an office had no loss before training.

**Cause.** While no office is there, the leader commits empty checkpoints to keep count of absences. The first office then scored one of those, or a trained one, and the curve did not begin at checkpoint 0. Late offices scored the base only if it did.

**Fix.** A checkpoint with no step in it is scored as checkpoint 0. If nobody has scored the base by the end, the offices that are there do so, and it becomes the curve's first point.

**Tests.** `test_the_base_is_scored_even_if_no_office_could_at_the_start` forces both.

**Cost.** In that case, one more full evaluation at the end.
