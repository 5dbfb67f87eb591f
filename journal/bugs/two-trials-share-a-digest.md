# Two trial jobs made unlearnt text count as learnt

**Found by** the independent test of the offices. A job of new text skipped 183 of 476 lines that were never sent.

**Cause.** Snapshots that differ only in `chat_epochs` have one digest, so one job's saved steps were also read in the other's order.

**Fix.** Only what is learnt in every such order counts. A new digest would refuse remade snapshots of 0.3.0, and a new key in the job is not for its offices to read. Neither was built.

**Tests.** `test_a_trial_with_other_chat_epochs_hides_no_unlearnt_text`.

**Cost.** After such trials, some learnt text is taught again.
