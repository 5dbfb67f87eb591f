# `evaluate` called trained text held out, for a job that 0.1.0 began

**Found by** the independent test of the operator's tools. It gave a held-out loss of 2.55, where the office's true held-out text had 5.23.

**Cause.** It splits the folder by today's rule, and the office's snapshot had been split by 0.1.0's.

**Fix.** An export records that (`older_split`), and for such an export, or one with no `training.json`, no text is called held out. The old rule cannot be repeated, since it hashed
the tokens that the old readers gave.

**Test.** `test_no_text_is_called_held_out_if_the_first_release_chose_it`. The first case's script reads `held_out_loss`, which is now null. **Cost.** A trailing field in `Weights`. See also [edited folders](evaluate-after-an-edit.md).
