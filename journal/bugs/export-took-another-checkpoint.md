# `splitlap.export` gave another checkpoint than was asked for

**Found by** the independent retest of the fixes to exports and local runs. `np.int64(1)`, `"1"` and `"Best"` all wrote the last one.

**Cause.** `pick` took all that was not an `int`, `None` or `"best"` for `"last"`.

**Fix.** It takes any integer type, and refuses every other value.

**Test.** `test_a_choice_is_never_taken_for_another`. In the first case `np.int64(1)` now gives checkpoint 1, and `"1"` raises `UserError`.

**Cost.** None.
