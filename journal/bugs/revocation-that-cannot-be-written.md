# An office could not be shut out while the registry took no writes

**Found by** the independent test of the operator's tools, with etcd at its quota. `revoke` exited 2, and the office trained on.

**Cause.** [Training goes on](etcd-at-its-quota-stopped-training.md) while the roster can be read, but a revocation could reach the servers only once it was written.

**Fix.** The command hands the root's signed word to the servers itself, and still exits 2. They close that node's connections, and write the revocation as soon as they can.

**Cost.** Until then they treat the registry as down: training pauses, and after five minutes the unsaved work is done again. `stop` still needs a write, as its checkpoint would.

**Test.** `test_a_revocation_that_the_registry_refuses_still_shuts_the_office_out`.

**Second fix.** Servers of 0.3.0 ignore that word, and any server forgets it at a restart. So the operator's folder keeps it too, and the next command that can write, `status` included, stores it.
Until then such a server lets the node in. The test is `test_a_refused_revocation_that_no_server_kept_is_stored_by_the_next_command`.

**The next independent test** filled the disk under both SQLite and the folder. If the roster had changed since the last command, `revoke` failed at the folder's copy before it had told anyone. It now writes that copy last.
The first test has this case too.

**Third fix.** A server writes each word that it hears to `revocations.json` before it answers, and the roster applies a word to a member whenever it learns of that member, in either order. A starting server asks the others. One that holds a word which the registry lacks tells the rest every 5 s.
If a server is down, only the operator knows. So `revoke` now keeps trying until the registry has the word or every server has. That changes a quick exit 2 into a wait, which says whom it is for.
A bounded wait was rejected: it would end in the same state as none.
