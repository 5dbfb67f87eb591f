# A mistake in `run` could end in "Directory not empty"

**Found by** CI, in `test_a_mistake_in_the_test_folder`. The review of the known bugs saw it in 1 of 1,500 runs, and in 10 of 10 with the removal delayed.

**Cause.** `run` checks the model in a forked step while it checks the text. If the text is refused first, the step's temporary folder was removed while the step still wrote its log and answer there.

**Fix.** The step is killed, and waited for, before its folder goes.

**Test.** `tests/lab/test_forked_steps.py`.

**Cost.** None.
