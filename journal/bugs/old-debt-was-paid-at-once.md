# What 0.5.0 had deferred was paid at once

**Found by** the independent test of the fix for [deferred steps](deferred-steps-taken-twice-or-never.md). The fault was never released.

**How it showed.** A lagging job of 0.5.0 was resumed for five versions. Its held-out loss rose from 4.14 to 4.31, above the base model's 4.27, and it ended as diverged.

**Cause.** That fix moved the old checkpoint's debt into the momentum, so 29 steps' worth landed in about three. Its test checked the total, on a problem with no curvature.

**Fix.** The debt is dropped. Paying it at the old pace would apply most of it beyond K, and a checkpoint does not say whether 0.4.0 wrote that tensor, for which it is no debt.
The same case now goes from 4.135 to 4.170 and ends well. With 0.5.0 on both sides it stayed level, and with this release on both it rose by 0.013.

**Test.** `test_what_an_earlier_release_left_in_its_mean_never_moves_the_weights` in `tests/server/test_owed_steps.py`.

**Cost.** A lagging job of 0.5.0 loses about 20 versions' worth of steps, once, as it did at each salvage. They were in none of its scores or exports.
