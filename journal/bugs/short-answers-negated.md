# With short answers, an office with negated gradients goes unnoticed

**Found by** the independent retest of the model.

**The case.** The job of [wrong labels](short-answers-wrong-labels.md), with seed 5 and `local.shaper = "none"`. `--faults` gives one office of eight `kind = "negated"` with `at = 12`.
The job ended complete with no decline, and the export gave the rare answer to 0% of the notes that needed it. With no fault it gave 100%.
It does not always do harm: seed 6, with the shaper, gave 100%, though nobody was named there either.

**Cause.** Once the model is sure of the common answer, a trip is neither long nor one-sided, so only one in 32 is examined.
`TripScreen.fits` then allows an absolute error for rounding, which can be more than the whole gradient.

**Fix.** There are two parts.

1. In every trip with answers, the four tokens with the longest tensor 3 must each lie at a row of the head, within twice the codec's usual noise, a fifth of its own squared length, and 0.03 of a row's.
2. Three such refusals in a session pause the office. With the first part alone it was never paused, since its harmless trips cleared the doubt, and its trips with the rare answer could be retired.

The most that an honest token had beyond three times the usual noise was 0.002 of a row. That is over 512 tokens of prose on pythia-14m, pythia-160m and SmolLM2-135M, at 2, 4 and 8 bits, between fp32, int16 and an imitation of a GPU's bf16.

That bound was tried first, and a system test then had an honest trip declined. At 4 bits the codec clips a large value in about one token of 5,000 to 30,000, with up to eight times the usual error.
So the checks of a trip's fit and of its answers' ends, which may now see one short chat, allow the fifth too. `test_a_lone_token_that_the_codec_rounds_worst_still_fits` holds that.

**Not chosen.** A test of the sign alone would see smaller gradients. But it could refuse an honest label whose row nearly equals another's, as untrained control tokens' do.

**Tests.** `test_a_negated_rare_answer_among_short_ones_is_refused` and `test_a_few_misfits_among_many_good_trips_name_the_office_and_retire_nothing`.

**Afterwards.** The same kind of job, with the fault from the 40th or 60th update on, and under the first bound. The rare answer, in % right:

| | runs | right |
|---|---|---|
| Before | 11, over eight seeds; one began at the 120th | 100 in nine, 83 and **0**. No office ended paused. |
| Both parts, at the two seeds that had missed | 8 | 100 in seven, and **0** in one |
| The same, under the final bound | 2 | 100 and **0** |
| No fault | 10 | 100 in all |
| Random labels from then on, all declined, at the seed that misses | 3 | 100 in all |

Both runs that missed ended as incomplete and named the office. The last row shows that losing the office is not the cause, so the small negated gradients that pass likely are.
The faulty office had trips declined in all ten runs, and three or more in nine. No honest office had one declined in any of these runs, with one, three or five layers and 2 to 8 bits, nor in the jobs of [small offices](small-office-reaches-few-steps.md).

**Cost.** One more sweep of the head, for four tokens, in each trip with answers. A box that now and then flips a bit is paused for 10 s at its third misfit.

## The sign

A negated token still passed if it was nearly certain. Between its pauses the office thus had 15 to 38 more trips applied.

**Fix.** Once a server has seen a misfit of an office, it also declines a trip in which one of those four tokens lies at a row only with the other sign. That test is relative, so it holds for any length above rounding.
An office that has never had a misfit is not tested, so no honest one can be refused.

**Tests.** `test_a_negated_trip_of_answers_that_are_nearly_certain_is_refused` and `test_after_a_misfit_the_shortest_negated_trips_are_refused_and_no_honest_one`.

| the same job, with the fault from the 40th update on | runs | the office's trips applied after its first decline | runs that lost the rare answer |
|---|---|---|---|
| Before | 12, over nine seeds; four at seed 13 | 15 to 38 | 1, at seed 13 |
| Now | 10, over six seeds; five at seed 13 | 0 | 0 |

The loss is too rare for the last column to prove much. With the test forced on for every office, five honest jobs had no trip declined: that one, prose beside pairs, uneven offices at 2 bits and three layers, one-word answers in sync mode, and small offices at five layers.

**Left.** Short negated trips pass until the first misfit, and again at another server or after a regrouping. A token that is as likely as one other equals a false label.

Its retest counted 62 to 170 negated trips applied after a regrouping or a move, in three runs. The four exports that it scored kept the rare answer. Carrying the mark through the leader was not tried.

## Every office's signs

The mark is gone, and signs are checked in every trip with answers.

Only removing the condition passed every test that we had, and **did refuse honest labels.** The sweep for the nearest row blends rows that differ by about 2% or less.
With a twin 1% or 3% away, a true label then lies off the blend, and its mirror image on it: 3 of the 15 cases of `test_no_label_looks_negated_however_near_another_row_and_however_certain`.
So a suspect is confirmed by exact distances, and all 15 pass.

**Cost.** None that we could measure, since both signs share the sweep that the four tokens already had. In ms of one core, on a random head in int16:

| head | 4 points, as before | 8 points | the exact check, for a suspect |
|---|---|---|---|
| 50,304 x 128 | 4.0 | 4.0 | 22 |
| 49,152 x 576 | 16.8 | 16.7 | 149 |
