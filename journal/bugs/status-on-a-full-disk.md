# With SQLite's disk full, `status` gave no reason, and said that no server had the checkpoint

**Found by** the independent test of the core, on one machine whose disk filled. The server was up, and `export` worked.

**Cause.** The registry could be read but not written, so every lease ran out. `status` asked only servers that held one.

**Fix.** When no server has a lease, `status` asks them all. One that answers says why it cannot use the registry, and its copies count. A server cannot start on that disk, so `status` also tries a write, as it did with etcd.

**Tests.** `test_servers_with_no_lease_still_have_their_copies_and_say_why` and `test_a_full_disk_is_named_though_it_lets_no_server_start`.

**Seen once.** SQLite could not even be opened, and `status` and `export` exited 2 with its "disk I/O error". Exporting from the server's folder worked.

**Cost.** With no server up, `status` waits up to 1.5 s more for addresses that are silent.
