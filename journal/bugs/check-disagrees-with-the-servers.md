# `check` disagreed with the servers

**Found** by the independent test of the office's client. It passed a snapshot from before the last reread, failed an office that had lost its disk in a later job, and outside a pilot said Ready with no report of the files.

**Cause.** It asked for the office's account only if there was no snapshot, ignored the servers' record of what was held out, and ended in silence where it could not get the base model.

**Fix.** It always compares with the account, and makes the snapshot again by that record, as `client` does. Without the model it still reads and reports the files, and says what it has not tested.

**Test.** `tests/client/test_checkup.py`.
