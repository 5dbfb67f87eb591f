# After a power loss, the audit checked little

**Found by** the independent check of faults: see [its record](../fault-check.md).

**Cause.** A log was synced only at a cut. So a power loss could take the last `commit` and the next generation's `resume` from every log, and the audit follows the history by those.

**Fix.** The log's own thread syncs after either, and nothing waits for it. That shrinks the gap from a checkpoint's interval to one sync, and does not close it. Waiting for the sync would let one hung disk hold up each regrouping.

**Test.** `test_a_server_syncs_the_lines_that_an_audit_follows_and_does_not_wait`. The power losses were not run again.

**Cost.** One more sync for each generation, and for each commit at the leader.
