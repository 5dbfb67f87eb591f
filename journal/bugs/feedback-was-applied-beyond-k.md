# Feedback was applied beyond K, and logged as young

**Found by** the independent test of the core, in 0.5.0. With one of three servers slowed, 2 to 5 of 288 trips of feedback were applied up to 22 versions after their office had weighed them, at K = 10. The log gave them ages of 1 to 3, so `audit` passed.

**Cause.** A trip that aged in a server's queue was only stamped anew, since its refresh is a whole forward pass. But feedback's gradient is multiplied by a number that the office works out from tensor 2, and no refresh mends that.

**Fix.** `Pipeline._refresh_renews` is the one place that says whether a refresh is a new pass. For a trip with weights it is not, so that trip has its forward pass again and goes back to its office, as every trip does without the refresh. On its second try the version waits for it. Its `computed_at` in the log is the version of the output that was weighed, which is kept apart from the stamp that the rule reads.

**Tests.** `test_feedback_age.py`. The simulator's offices now send weights, and with the old rule both its referee and `audit` fail.

**Cost.** One more forward pass and round trip for feedback that ages on a slow server. Its office needs no change.
