# A checkpoint held one office's gradient, and a complete job lacked some

**Found by** the independent record under faults, which saw one office's contribution on three servers' disks, and by the independent reading of the promises.

**How it showed.** Four ways, with one cause:

- A checkpoint's `client-optimizer.safetensors` had the sum that waited for its cover, which could be one contribution.
- The client halves in the last such sum moved no weight, in a job that was called complete. A tiny job never trained the offices' layers.
- With K = 0 and `learns_a`, a finished job that was resumed lacked what A had gathered.
- The first fix [encrypted the sum](../locked-sums.md). With invites of earlier releases, a restart of all servers could then lose it, and the independent test of the operator's tools saw one deleted uncounted.
  The independent test of the core found two more faults in it. A locked sum of A escaped a lowered K, and was applied too late. And a restart while the offices were off made a complete job end as incomplete.

**Cause.** The ledger counted gradients that were in the optimizer, and not in the weights.

**Fix.** A checkpoint's merge steps whatever waits, [filled with noise](../thin-sums.md), and so do the survivors before they commit a salvage. The locks are gone, and so is the exception in *complete*. A server logs whether a sum still waits at a checkpoint, and `audit` fails on that.
Any checkpoint that steps a sum which an earlier release saved has new weights, so it is not marked as the same as the last.

**Tests.** `tests/server/test_thin_sums.py`, `test_merge_leak.py` for what the noise hides, and `tests/system/test_system_survivors.py`, which now wants every client half in the weights. `benchmarks.record` and `audit` both failed when the bug was put back.

**Cost.** 0.2 points of the gain with a checkpoint every 12 versions, and 1.0 if every merge is thin.
