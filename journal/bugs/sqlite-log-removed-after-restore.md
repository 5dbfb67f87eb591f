# A dead server's SQLite process removed the log of a restored registry

- **Found by** rerunning a script for [a locked-out office](restore-locks-out-office.md), which restores `cluster` just after it kills the server.
- **Showed as** "the registry has no job", once.
- **Cause.** A keeper outlives its server by a moment. On closing, SQLite folds its log in and then removes it by name. By
  then the name was the restored log's. A loop of kills and restores confirmed that a restored file vanishes.
- **Fix.** A keeper whose node has gone exits without closing. The next to open the file reads the log.
- **Test.** `tests/storage/test_registry_sqlite.py::test_a_keeper_that_outlives_its_node_changes_no_file`.
- **Afterwards.** The script held, and the loop lost nothing in 150 rounds.
- **Cost.** None.

A related lead was [a frozen keeper](frozen-sqlite-keeper.md).
