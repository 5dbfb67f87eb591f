# A complete model lacked the client halves of 42% of its steps

**Found by** the independent test of the core, with `learns_a` in sync mode. The others finished while a small office was off, and it was then revoked. No release had it.

**Cause.** Merges wait so that A stays within K, but for the last. A merge was the last only if all text was in when it closed. When a wait for an office ended, there was no new work, and so no further merge.

**Fix.** The leader knows from each checkpoint's optimizer state whether a sum waits that is large enough for a step. A job that is complete, incomplete or at its limit then cuts one more, whose merge is the last. That one is scored as new weights.
The finder's script now leaves none of 1,016 micro-batches waiting, where the checkpoint before had 488.

**The independent retest** found that with offices' own cuts, a sum that one layer had too little for caused a needless checkpoint, which a `resume` with the offices away withheld as unscored. Each layer's count is now heeded.

**Cost.** One more checkpoint at such an ending. A stopped job's sum still waits for its `resume`.

**Tests.** `tests/protocol/test_last_merge.py` and `tests/system/test_system_last_merge.py`.
