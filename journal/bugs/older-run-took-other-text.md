# A run that 0.1.0 began took other text for its own

**Found by** the independent retest of the fixes to exports and local runs. With `local.data` set to another folder that had the same file names, it exited 0 and trained the old text again.

**Cause.** A snapshot of 0.1.0 has no digests, so any file of the same name that was older than it counted as the same.

**Fix.** Without digests, a change of `local.data` is refused, as it already was for a dealt corpus. Names and times still serve for the warning about files that change in place.

**Test.** `test_text_with_no_digests_is_not_known_by_its_files_names`. The first case now exits 2, and its audit holds.

**Cost.** Such a run cannot follow a true move either. Its text must be put back where it was.
