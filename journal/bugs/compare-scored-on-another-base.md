# `compare` scored a run on another base model

**Found by** the independent retest of the fixes to exports and local runs. After the base got newer weights and `async/` was removed, the sync run was reused, and the gain kept was 259%.

**Cause.** A finished run returns before its base is checked, and the comparison checked only jobs and text.

**Fix.** `require_same_model` checks each run's base and starting adapter against the folders that it will be scored on. Studies go through the same code.

**Test.** A step in `test_a_comparison_from_start_to_export`, which was not run on the old code. The first case now exits 2 before async starts. The check of the starting adapter has no test.

**Cost.** The base is hashed three more times, outside the timed runs. A stale async run is noticed only after a new sync run has ended.
