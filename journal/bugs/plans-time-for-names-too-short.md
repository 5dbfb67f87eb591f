# `plan` gave the best time for finding names as the most

**Found by** the last reread of the docs, with no run. It took 730 tokens a second for each core, which was the quickest run on record. The slowest was 453.

**Fix.** It takes 450. `tests/operator/test_plan.py` has the same figure. A machine can still be slower than any that was measured.
