# An office waited 8 s at a server that was sitting out

**Found by** `test_each_micro_batch_is_in_each_block_once_whatever_fails`, with 16 workers on four cores. 190 micro-batches were in the weights 0.689 times, which looked like lost work.

**Cause.** The differences between its 49 checkpoints showed each micro-batch once in each block. But for 16 versions the rate had been cut, as it is while an office is away.
That office had been wiped, and then dialled a server that had crashed twice and was sitting out. A server turns offices away once a generation begins without it, but a new process expects to join the next one.
So for its whole term it kept each office for 8 s, while the others trained.

**Fix.** `Failover.is_kept_out`. A process that has not been a member, and has heard from the leader that it sits out, turns offices away at once.

**The count.** In a later run, a like test failed in which a killed office had taken 12 s to restart, for want of a core. So nodes with known gradients no longer take an office for away, and such a test no longer shows a stall like this one.

**Test.** `tests/server/test_sitting_out.py`.

**Not covered.** A new process that sits out for its links, since only the leader knows that.
