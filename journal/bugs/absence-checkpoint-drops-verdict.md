# A checkpoint that only counted absences could hand over the last model for the best

**Found by** reading, as a lead from an independent test. It was shown in a test of the leader, and not on the real programs.

**Cause.** A verdict belonged to a checkpoint's number. An idle tier commits the same weights under new numbers, to record absences. If most offices had left by then, their rise counted as an old one, which needs 0.15 nats and not 0.03.

**Fix.** A record names the checkpoint that first had its weights, and verdicts go by that.

**Test.** `test_a_checkpoint_that_only_counts_absences_keeps_the_verdict_on_its_weights`.

**Cost.** One number in `record.json`.
