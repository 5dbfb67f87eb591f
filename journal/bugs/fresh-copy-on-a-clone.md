# A fresh copy of the operator's folder passed for the real one

**Found by** the independent retest of the servers' fixes, in two of two runs. After a `status` within seconds of the copying, on a host with the same uptime, `stop` exited 0 while the job trained on.

**Cause.** `_servers_host` in `operator/cluster.py` trusted the copied leases until they ended. So did the check that asks the servers whether they see a mark, which it skipped while any lease was live.

**Fix.** A lease shows a server only if one is still there after a whole term. The servers are always asked for the mark, and the first that sees it settles the matter.

**Cost.** The first command on a new machine waits 6 s. A command that changes the cluster waits 5 s if every server is silent.

**Limit.** A clone with the same host name and path, which can reach no server, looks in every way like the real machine with its servers down. So a `stop` or `revoke` is stored and then waits 30 s for a server to show that it reads this registry. If none does, it exits 2. Commands that begin something do not, since they are often given before the servers start. `remove` did at first, and that was undone: it begins a retraining, and is given with the servers down. `test_a_copy_with_the_first_ones_path_and_host_name_confirms_no_command` shows it. The cost is that exit on the real machine too, while all its servers are down.

**Tests.** In `tests/operator/test_whose_cluster.py`, `test_a_lease_that_was_copied_with_the_folder_shows_no_server`, and the fresh case of `test_servers_are_asked_if_the_folder_cannot_tell_that_it_is_a_copy`. The first case now exits 2.

## Commands that begin something

On such a clone, `remove` printed a record of models that the real servers still handed out. The two cases are not equal after all: a clone has another boot, or another file. So a server that starts on SQLite notes its boot's id and the file's inode in the registry. If those are the command's own, servers have run on this very registry, and it needs no word. Otherwise `remove`, `resume`, `submit`, `approve` and `dismiss` are stored, and wait for a server as `stop` does.

**Test.** `test_nor_any_other_though_the_real_machine_takes_them_with_its_servers_down`.

**Cost.** On the real machine they exit 2 too, between a reboot and the first server's start. A clone on which a server has started is a cluster of its own, as is one that was made from a running machine's memory.
