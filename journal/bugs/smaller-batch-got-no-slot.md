# With a lag, a batch that shrank could get no slot

**Found by** the simulator's mixed jobs, in seed 443. A late office's first trip waited for a slot until that office went off. It was not shown on real servers.

**Cause.** A version may take more than its batch, and the next ones make up for that excess. It is bounded by `max_lag` batches at the close. When a smaller crew then shrank the batch, the excess alone could use up all slots, and only a close, which needs a slot, would lower it.

**Still open.** The fix is for `Batching.grant` to bound the excess by the batch as it is now.

**Test.** `test_a_batch_that_shrinks_after_an_overfull_version_still_gets_its_slots`.

**Cost.** None.
