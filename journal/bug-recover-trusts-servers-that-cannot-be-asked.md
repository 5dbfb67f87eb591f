# `recover` goes back to checkpoints that no server has, if the servers cannot be asked

**Found by** the last check of the promises, twice. The servers had pruned the backup's checkpoints, and restarted while etcd was lost. `recover --from backup --checkpoint 3` exited 0, and `resume` ended the job as failed.
In the other run the job gave up its best checkpoint. The backup still had both.

**Cause.** A server that starts against a lost registry does not listen yet, and `recover` checks the copies only if every server answers.

**Open, and not tried.** A plain refusal would block the documented restore of lost servers, which are not up either. A waiting server's word could list its copies.

**Test.** `test_so_is_one_beside_servers_that_wait_and_do_not_listen_yet` is expected to fail.
