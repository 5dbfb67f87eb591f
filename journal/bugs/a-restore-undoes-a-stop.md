# A restore undid a stop that a running server had on record

**Found by** the independent test of the operator's tools. The offices were off, a backup was made, and `stop` ended the job at the same checkpoint. After `recover --from backup`, or a snapshot of etcd, the job trained on.

**Cause.** An ending with no new checkpoint or generation left the record's position as it was, so no server was ahead.

**Fix.** The record counts its endings, and that count is the last part of its position. The servers then wait, and `recover` asks for a folder that has the ending, or for `--checkpoint`. Comparing the times of resumes was rejected, since they come from the operators' clocks.

**Test.** `test_a_restore_does_not_undo_a_stop_that_saved_nothing_new`.

**Cost.** The commit record gains `endings`.
