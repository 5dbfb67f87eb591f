# A job that came back from sync mode had a window of six

**Found by** the independent test of the model, as a lead. A short job began with a derived window of 2. After a resume in sync mode and another in async, it had 6, which has left specialists' answers unlearnt in such jobs.

**Cause.** A change of mode drops the window, and the facts from which it was derived are not all kept.

**Fix.** On entering async mode the window is a batch, from 2 to 6. That is within the recipe's bound for a short job with several offices.

**Test.** `test_a_short_job_that_returns_from_sync_mode_gets_no_longer_window_than_it_began_with`.

**Cost.** It may be shorter than the derived one, and so slower. It does not heed the recipe's bounds for a deep cut or an office's memory. `train.window` sets it.
