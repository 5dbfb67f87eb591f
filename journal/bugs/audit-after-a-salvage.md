# A salvage hid a commit from the audit

A test of a crash on a hung disk failed in one of two runs: "checkpoint 4 merged 44-53 of client-0, which offered 12-53". Three more runs passed.

It was a false alarm. The leader died after committing N and before logging it. The audit used to learn of N from the next `resume`, which after a salvage names N+1. So it took N's merges for N+1's.

`test_system_unlogged.py` forces that order, with known gradients. Without the fix, both of two runs gave the same kind of violation, while the final weights held each micro-batch once in each block.

A salvage's `commit` line now gives its base's number, version and merges, and the audit replays that checkpoint too. No check was relaxed. The first attempt put the three in one nested field, which the audit's check of *private* rightly refused.

Open, by reading: if the new leader's line is lost too, nothing names N.
