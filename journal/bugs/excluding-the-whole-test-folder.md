# Excluding the test folder's only file ended the client

**Found** by reading the client's code.

**Cause.** A test folder with no text was a mistake, whatever had emptied it.

**Fix.** One whose files are all excluded is erased from the snapshot and not scored, with a warning.

**Test.** `tests/records/test_copies_of_tests.py`.
