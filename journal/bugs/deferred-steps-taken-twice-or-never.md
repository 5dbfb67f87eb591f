# Deferred steps were taken twice, late or never

**Found by** the independent test of the core, and the design review of 0.5.0.

**How it showed.** After `resume --set train.max_lag=3`, the export had 0.64 of all earlier training once more. Lowering the lag to 0 lost 0.28 of it. A salvage, a large job's join or a new rank dropped about 20 versions' steps, though their trips were called saved.
And with no fault, 46% of a gradient's change landed over ten versions after it, against 0.4% with no lag.

**Cause.** Part of a lagging step [was deferred](../deferred-steps.md). It waited in SOAP's `mean`, which with no lag is a mean of past gradients, and its unit was ten steps for each of `max_lag`. That state was sharded, so a dead server's was gone.

**Fix.** Nothing is deferred: a lagging step [is shorter](../shortened-steps.md). A lagging block's `mean` stays zero, so that no release can take it for a debt.
What a checkpoint of 0.5.0 had deferred is [not applied](old-debt-was-paid-at-once.md), so that job goes on from exactly the weights that it had scored and would export.

**Tests.** `tests/server/test_owed_steps.py`. `benchmarks.record` also asks each server's optimizer what it still owes, and failed when deferral was put back. `audit` cannot see that.
The first two cases above now give -0.05 and 0.08. A lagging block is damped a little more, which may be the rest.

**Cost.** See [the measurements](../shortened-steps.md).
