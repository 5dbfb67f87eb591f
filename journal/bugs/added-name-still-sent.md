# A name that was added to `--names` was still sent

**Found by** the review of known limits. Not even a reread replaced it.

**Cause.** Text was prepared once, and a changed list only drew a warning.

**Fix.** A start withdraws each document whose tokens show a newly listed name. Once the ledger is known, its unlearnt lines are prepared again.

**Tests.** `test_a_name_that_is_listed_later_is_no_longer_sent`.

**Cost.** Lines of those documents that one epoch had reached miss the later epochs.
