# An office with lists of words was paused as faulty at a middle cut

It was [the keyword lists](keyword-lists-taken-for-wrong-labels.md) again, whose fix had been tested on one small model.

**Found by** the independent test of the model. On pythia-70m with three layers at the offices, every trip of an office with a glossary was declined, and the job ended incomplete.

**Cause.** A few directions dominate that model's middle layers, and say little of the token. True labels' likeness to tensor 1 was about 0.03, against a bar of 0.04.

**Fix.** Before likenesses are taken, the 32 loudest directions are turned down to the least of them. The bar is as before.

Four models (pythia-14m, 70m and 160m, and SmolLM2-135M) were tried at five cuts each, on six kinds of list and on prose, with base weights and no codec.

| | lists refused with true labels | wrong labels passed |
|---|---|---|
| As it was | 103 of 480 | 29 of 1,680 |
| Half of the factor on the likeness at the same place | 69 of 480 | 30 of 1,680 |
| Eight directions turned down | 3 of 240 | 0 of 840 |
| **32** | 0 of 240 | 0 of 840 |

**Test.** `test_true_labels_are_seen_to_follow_a_layer_that_a_few_directions_dominate`.

**Afterwards.** The first case completed with nothing declined, in one run.

**Cost.** Four eigendecompositions of up to 256 rows, for a surprising trip.
