# Each office with feedback cost its server a copy of the block

**Found by** the independent test of limits, in 0.5.0. In a job with `start_from`, 24 offices with pairs on slow links grew a server by 252 MiB before it had accepted a trip, on a budget of 64.

**Cause.** The starting block went into each `Welcome`, which was encoded for its own link and stayed queued until that had carried it. `Block` and `Evaluate` already shared one buffer.

**Fix.** `Welcome` is spliced in the same way. The bytes on the wire are the same.

**Test.** `test_scoring_memory.py` now has `Welcome` among its orders.

**Cost.** None.
