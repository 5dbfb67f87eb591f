# `check` said "Ready" while a waiting client held a deleted file

**Found by** the independent test of the offices. A client waited for its hours, a file was deleted, and `check` showed the folder without it. The client then taught it.

**Cause.** A client reads its folder as it starts, into a file with no name. With no snapshot on disk, `check` read the folder afresh.

**Fix.** While it holds that reading, the client keeps the files' names and digests in `reading.msgpack` in its own folder. `check` compares them, says STALE, names the files and advises a restart. Dropping deleted files from the reading was rejected, since a share that is away at night looks the same.

**Test.** `test_check_names_a_file_that_went_after_a_waiting_client_read_it`.
