# With short answers, an office with negated gradients goes unnoticed

**Found by** the independent retest of the model. It is open.

**The case.** The job of [wrong labels](bug-short-answers-wrong-labels.md), with seed 5 and `local.shaper = "none"`. `--faults` gives one office of eight `kind = "negated"` with `at = 12`.
The job ended complete with no decline, and the export gave the rare answer to 0% of the notes that needed it. With no fault it gave 100%.
It does not always do harm: seed 6, with the shaper, gave 100%, though nobody was named there either.

**Cause.** Once the model is sure of the common answer, a trip is neither long nor one-sided, so only one in 32 is examined.
`TripScreen.fits` then allows an absolute error for rounding, which can be more than the whole gradient.

**Test.** `test_a_negated_rare_answer_among_short_ones_is_refused`, expected to fail.
