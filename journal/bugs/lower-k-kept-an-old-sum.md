# A resume with a lower K applied A's gradients beyond it

**Found by** the independent test of the core. A's sum was applied at an age of 9 after K went from 10 to 3, or to 0, and `audit` failed.

**Cause.** The age was compared with K only after a step of B.

**Fix.** It is also compared before each merge. A sum that is too old is dropped, and that step's event says so.

**Cost.** Such a resume gives up less than one step of A. Contributions that a merge took within the earlier K, and that still wait for B's step, are kept: they are halves of saved steps, and the block has not moved since.

**Test.** `test_a_resume_with_a_lower_k_drops_and_reports_a_sum_that_is_too_old_for_it`.
