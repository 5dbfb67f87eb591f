# After a power loss, the audit checked little

**Found by** the independent check of faults: see [its record](../fault-check.md).

**Cause.** A log was synced only at a cut. So a power loss could take the last `commit` and the next generation's `resume` from every log, and the audit follows the history by those.

**Fix.** The log's own thread syncs after either, and nothing waits for it. That shrinks the gap from a checkpoint's interval to one sync, and does not close it. Waiting for the sync would let one hung disk hold up each regrouping.

**Test.** `test_a_server_syncs_the_lines_that_an_audit_follows_and_does_not_wait`. The power losses were not run again.

**Cost.** One more sync for each generation, and for each commit at the leader.

**The rest of the gap** was the audit's own. It gave the checkpoint whose commit was lost to the lost generation, and so could follow no ledger to it. A generation that no log has made no cut, so it now goes to the one whose servers all logged that cut. `test_an_offices_steps_are_checked_in_a_generation_that_a_power_loss_took` shows it on written logs.
