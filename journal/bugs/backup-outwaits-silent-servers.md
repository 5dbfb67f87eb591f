# `backup` failed while a site was silent

**Found by** the independent test of the operator's tools. Each checkpoint was pruned before it was fetched.

**Cause.** The servers were dialled one by one, and each silent one was outwaited.

**Fix.** All are asked at once, and the first that has the checkpoint sends it.

**Test.** `test_a_checkpoint_is_fetched_from_a_holder_before_any_silent_server`.

**Cost.** One small request to each server for each checkpoint.
