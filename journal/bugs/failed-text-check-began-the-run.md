# A run whose text failed its check refused the cure that it named

**Found by** the independent test of the model. An office's answers were too long, and `run` asked for a longer `train.sequence_length`. It then refused that, since the job had "begun".

**Cause.** `run.json` is written before the text is prepared, so that a run which is stopped keeps its search for names.

**Fix.** If a new job's text is refused, the run marks its folders as not begun and takes `run.json` back. They are then removed, as after any failed check. The first case now completes.

**Test.** `test_a_run_whose_text_fails_its_check_can_take_the_cure_that_it_names`.

**Cost.** The other offices' search for names is done again. A run that was first interrupted, and only then fails this check, still counts as begun.
