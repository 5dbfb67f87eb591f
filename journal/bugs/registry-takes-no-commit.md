# Nothing was saved, and `status` did not say why

This file covers etcd's quota, the record's size and a slow disk.

- **Found by** the independent test of the tier, and by reading.
- **Showed as** 60 s of training with no checkpoint and no notice, once etcd had reached its quota.
- **Cause.** Such an etcd answers reads and renews leases. Only a failed read made a notice, and a failed commit was tried
  again in silence. A record over etcd's 1.5 MiB went the same way: 2,000 kept checkpoints on servers with long names
  are enough.
- **Fix.** While a commit is refused, the status gives etcd's reason. With no leader, `status` tries a lease of its own and
  gives the reason if that fails. A value over 1 MiB is stored compressed. 0.2.0 already asks a spare server beside a slow
  disk, and names the disk.
- **Tests.** `tests/server/test_upkeep.py::test_a_commit_that_the_registry_refuses_says_why`, and
  `test_status_says_that_etcd_is_full_when_no_server_can_lead`. In
  `tests/storage/test_registry_etcd.py`, `test_the_largest_commit_record_fits_in_one_request` now has the longest legal
  names. For the disk, `test_any_three_disks_will_do` and `test_the_status_says_when_a_save_is_late_and_training_goes_on` in
  `tests/protocol/test_failover.py`.
- **Afterwards.** The script holds: `status` gave etcd's "database space exceeded".
- **Cost.** `etcdctl get` shows such a large value as zlib data.
