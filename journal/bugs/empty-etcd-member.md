# A member that came back as an empty etcd of its own stopped all saving

**Found by** a suspicion of the second independent test of the core. One of three members was started with an empty disk as a new cluster. `status` said that the registry had lost its data, and asked for `recover`. After the real members had stalled for 12 s, nothing was saved in the next 60 s.

**Cause.** Any address that answered was believed, and its list of members replaced the known one. `recover` would then have made a second registry beside the first.

**Fix** (`storage/etcd_gateway.py`). If an answer has another cluster id or a lower revision than the last, the gateway asks whether that etcd has this cluster's keys. An empty one counts only while no other known address answers as a stranger to its list of members. That needs no quorum, and is asked again every 5 s. An empty etcd never removes a known address.

**Rejected.** Pinning the cluster id. A recovery may bring a new one, and a member that founded the real etcd comes back with the old one.

**Test.** `test_a_member_that_returns_as_an_empty_etcd_of_its_own_is_passed_over`. In the first case `status` is right, and saving goes on after the stall.

**Limits.** While every real member is silent, the empty one cannot be told from a lost registry, and servers say so until one answers. A second etcd that was restored from a snapshot has the keys, and is refused only as any outdated registry is.

**Cost.** One more read for each process, and one for each list of members. Before `recover` can use an empty etcd, what is left of the old one must be stopped.
