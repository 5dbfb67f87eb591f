# A frozen server with a frozen SQLite process blocked all writers

- **Found by** reading the keeper's code.
- **Showed as** "database is locked" for every other node, until the two thawed.
- **Cause.** A keeper that is stopped inside a statement has the lock, and only its own server would end it.
- **Fix.** A node that finds the file locked sends SIGCONT to any stopped keeper of that file. It finishes its statement.
- **Weighed.** Killing whoever has the lock. A keeper that waits for a slow disk looks the same, and would never commit.
- **Test.** `tests/storage/test_registry_sqlite.py::test_a_keeper_that_is_frozen_with_the_lock_is_woken`.
- **Cost.** The first write still fails after 2 s, and is tried again.

**Still open.** No signal wakes a keeper in a frozen cgroup, such as a paused container, and another container's or user's
cannot be signalled. The test's second case stands in for that by dropping the signal, and is expected to fail.

No fix is possible while servers in separate containers share the file. Only its holder, or that process's death, frees SQLite's lock, and nothing
in one container can thaw or end a process in another. Copying the file to get round the lock would let the thawed writer commit to the old copy, and
report a save that the others never see. A keeper outside all containers is one more service to run, which is what etcd is. Nothing is lost
meanwhile: the writes fail, and nothing is called saved.
