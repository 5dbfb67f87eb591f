# Two bad offices ended a healthy job

**Found by** the independent test of the core. Two of eight offices sent bad tensors and were revoked, and the job ended as diverged once the others had finished.

**Cause.** Bad offices were counted against those with work left. Before this fix, 0.2.0 counted them against those that had come in this generation, revoked or not, so two that were back first after a regrouping still ended the job.

**Fix.** Only offices on the roster count, and against the whole roster, less those that have departed unseen.

**Tests.** `test_faulty_offices_count_against_the_whole_roster_and_only_while_on_it` and `test_two_faulty_offices_that_are_left_last_are_not_a_diverged_model`. The first case damaged an office's saved moments, which offices no longer have, so it reaches no verdict.

**Cost.** With half of the offices away, tensors that blow up end the job only when more come. Their scores can end it sooner.

**The last office.** Simulator seed 3191 had two offices. One left, the other sent bad tensors for 6 s, and the job ended as diverged: the exception for a job of one office went by the roster.
It now also counts offices that the ledger knows, so that job waits for the office and completes. The referee was right, and is unchanged.
