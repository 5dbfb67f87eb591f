# The audit counted a contribution twice once the leader's log was rotated

**Found by** CI: `test_rotation_raises_no_alarm_and_hides_no_gradient_lost_after_the_first_ledger` failed at seed 17, after other changes had moved the lines at which it cuts the logs.

**Cause.** Only the leader's `commit` says at which merge a checkpoint lies. Without it, the audit took a follower's `ledger` as folded, and then read that checkpoint's own folds as new.

**Fix.** A ledger counts as folded only if its folds have been read. That test shows it.

**Cost.** Where the commit's line is gone, a fold that repeats an older one shows only if a later commit names it.
