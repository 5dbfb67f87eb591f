# One backup on a full disk made later ones fail

**Found by** the second independent test of the operator's tools, after the room was back.

**Cause.** The copies that it had fetched stayed in `.incoming`, which only a success cleared.

**Fix.** Each backup first drops those that are no longer wanted. Dropping them all was tried, but two backups that each reach some of the holders must add up.

**Test.** `test_backups_that_fail_keep_only_the_copies_that_are_still_wanted`.

**Cost.** None.
