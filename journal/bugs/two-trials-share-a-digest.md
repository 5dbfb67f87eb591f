# Two trial jobs made unlearnt text count as learnt

**Found by** the independent test of the offices. A job of new text skipped 183 of 476 lines that were never sent.

**Cause.** Snapshots that differ only in `chat_epochs` have one digest, so one job's saved steps were also read in the other's order.

**Fix.** Only what is learnt in every such order counts. That alone taught some learnt text again, as the independent test of it found. So `chat_epochs` is now part of the digest. A snapshot that is made again keeps the digest in its `accepted.json`.

**Tests.** `test_a_trial_with_other_chat_epochs_hides_no_unlearnt_text`, `test_a_trial_with_other_chat_epochs_has_no_learnt_text_taught_again`.

**Cost.** After two such trials under 0.3.0, some learnt text is taught again. An office that loses its whole disk, in a job with `chat_epochs` over 1 that it joined under 0.3.0, cannot make the same digest again.
