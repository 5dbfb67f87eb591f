# What 0.5.0 had deferred was paid at once

**Found by** the independent test of the fix for [deferred steps](deferred-steps-taken-twice-or-never.md). The fault was never released.

**How it showed.** A lagging job of 0.5.0 was resumed for five versions. Its held-out loss rose from 4.14 to 4.31, above the base model's 4.27, and it ended as diverged.

**Cause.** That fix moved the old checkpoint's debt into the momentum, so 29 steps' worth landed in about three. Its test checked the total, on a problem with no curvature.

**Fix.** The debt is dropped. Paying it at the old pace would apply most of it beyond K, and a checkpoint does not say whether 0.4.0 wrote that tensor, for which it is no debt.
The same case now goes from 4.135 to 4.170 and ends well. With 0.5.0 on both sides it stayed level, and with this release on both it rose by 0.013.

**Test.** `test_what_an_earlier_release_left_in_its_mean_never_moves_the_weights` in `tests/server/test_owed_steps.py`.

**Cost.** A lagging job of 0.5.0 loses about 20 versions' worth of steps, once, as it did at each salvage. They were in none of its scores or exports.

## Paying it on loading

That was tried next, since it needs no momentum. Release 0.5.0's own optimizer trained pythia-14m on court opinions in one process, at rank 16, a rate of 0.001 and four sequences of 128 a step. A share of all that it still owed was then added to the weights. The figures are held-out losses, from one run each, and the base model's is 4.260.

| lag | step | none paid | a tenth | three tenths | all |
|---|---|---|---|---|---|
| 3 | 40 | **4.124** | 4.129 | 4.147 | 4.301 |
| 3 | 120 | **4.053** | 4.055 | 4.067 | 4.170 |
| 1 | 40 | **4.116** | 4.119 | 4.126 | 4.163 |
| 1 | 120 | **4.043** | 4.045 | 4.050 | 4.076 |

Every payment makes the model worse, and the whole debt can undo all of its gain. Under 0.5.0, later gradients took most of it back as it was paid. So the stored weights are the best model of that checkpoint, for an export too, and the debt stays dropped. To pay it at the old pace would break the bound K.
