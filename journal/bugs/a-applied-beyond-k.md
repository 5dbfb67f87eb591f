# Gradients of LoRA's A were applied far beyond K

**Found by** the independent record of trips: at least 39 steps late at K = 10, while `audit` said 5.

**Cause.** A's sum waited for enough text while B stepped on. Ages were counted only up to the merge.

**Fix.** [B's steps are spaced](../a-within-k.md) so that A has its text within K. Each step of A logs its oldest gradient's age, which the audit checks.

**Tests.** `test_no_gradient_of_a_is_applied_more_than_k_steps_late_or_left_out` and `test_the_audit_sees_a_step_of_a_on_gradients_that_are_too_old`.

**Cost.** In that entry.
