# The loss curve was a nat off, and went below zero

**Found by** the independent retest of the model's quality. With three offices of one-word answers and one of prose, the middle point said 2.46 where stock `transformers` gave 3.48, so the curve ended in a false rise. With short answers only, it fell to -0.34.

**Cause.** Middle points weighed each office by the tokens of its brief score, and the ends by those of its full one. Also, the change in a brief score is applied to the level of the full one.

**Fix.** There are [no brief scores](sample-speaks-for-the-job.md) now, so a point is exact while the same offices score. The change in those that are there was also added to the level of all, which could pass zero when the office that gains most was alone. It is now a proportion.

**Tried.** Weighing each office by its first full score cured only the first cause.

**Tests.** `test_an_office_weighs_by_its_tokens_at_every_point_of_the_curve` and `test_the_curve_stays_above_zero_when_the_office_that_gains_most_is_alone`, in `tests/protocol/test_sampled_scores.py`. `test_every_point_of_the_curve_is_that_checkpoints_loss_in_stock_transformers` checks whole jobs.
