# The loss curve was a nat off, and went below zero

**Found by** the independent retest of the model's quality. With three offices of one-word answers and one of prose, the middle point said 2.46 where stock `transformers` gave 3.48, so the curve ended in a false rise. With short answers only, it fell to -0.34.

**Cause.** Middle points weighed each office by the tokens of its brief score, and the ends by those of its full one. Also, the change in a brief score is applied to the level of the full one.

**Fix, of the first cause.** An office weighs by the tokens of its first full score at every point. One that has none yet weighs by its brief score's. The first case, with two epochs so that it has a middle point, then said 3.363 where the true loss was 3.332.

**Still open:** the second cause, for lack of time. Left to try: full scores throughout where they are cheap, or a curve of brief scores alone. A floor at zero would only hide it.

**Tests.** `test_an_office_weighs_the_same_at_every_point_of_the_curve` and `test_the_curve_stays_above_zero`, in `tests/protocol/test_sampled_scores.py`. The second is expected to fail.
