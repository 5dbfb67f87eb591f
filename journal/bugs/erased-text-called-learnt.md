# An office was told that erased text was learnt

**Found by** the independent test of the offices. A reread erased all 200 chats after an edit of their system prompt, and the client said that all its text was learnt and saved. On a full disk, `--reread` also printed a traceback before its message.

**Cause.** Withdrawn steps count as saved. Closing the file of the early reading failed in a callback.

**Fix.** After a reread it says that it has nothing more to teach, and that what could not be added waits for the next job. The failed close is ignored, since nobody reads that file.

**Tests.** `test_text_that_a_reread_erased_is_not_called_learnt` and `test_a_full_disk_prints_no_traceback_as_an_early_reading_closes`.
