# A refusal deleted a snapshot that had been trained on

**Found by** reading, in the independent test of an office's files, and reproduced against a scripted server.

**Cause.** A new snapshot is deleted if the servers refuse it, so that it does not hide the right `--data`. "Never accepted" was judged by the current `Office`, which is made afresh after a `resume --set` or an unusable message. Any refusal just then deleted the snapshot, which cannot be made again if the files have changed.

**Fix.** Its trial ends for good at the first welcome.

**Test.** `test_a_refusal_costs_only_a_snapshot_that_was_never_accepted`. No cost.
