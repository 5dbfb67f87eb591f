# A running server went on with an SQLite file that a restore had replaced

- **Found by** the second independent test of the core, on separate processes.
- **Showed as** two registries. `cluster` was restored while the server ran. It went on saving to the removed file, so it ignored `stop` and `revoke`,
  and `export` went by the old record.
- **Cause.** A keeper holds its file open, and nothing looked at the name again.
- **Fix.** Before each statement, a node checks that the name still leads to that file. It makes none if that is missing, and opens a new one only
  after 5 s, so that a copy has time to bring the log too. The server then finds the registry outdated, and waits for `recover`.
- **Test.** `test_a_node_does_not_go_on_with_a_file_that_a_restore_has_replaced` in `tests/storage/test_registry_sqlite.py`.
- **Afterwards.** The first case holds.
- **Cost.** One `stat` for each statement. Overwriting the file in place under a running server still damages it, as it does any SQLite file.
