# A server could not rejoin once all that it knew had been replaced

- **Found by** the independent test of the fixes to copies, on separate processes.
- **Showed as** a server that lost its disk, and waited for the registry for good. Every etcd member in its invite had been replaced.
  Asking the servers in its invite cured some cases, but the first server's lists none. One that was off meanwhile had the same fault with its disk,
  as the second independent test of the core showed.
- **Cause.** It had nobody left to call.
- **Fix** (`server/absentees.py`). The others have its address. Every 5 s they send etcd's members to each server of the roster that holds no
  lease. A server whose registry does not answer listens for that, 12 s at a time, and admits nothing else. One that is running hears it at its own door. It drops the word of a caller that
  any source shows as revoked, and etcd must still have a certificate of the invite's authority.
- **Tests.** In `tests/operator/test_machines.py`: `test_a_server_that_lost_its_disk_finds_etcd_after_its_members_have_changed` and
  `test_a_revoked_caller_is_not_believed_about_etcd`. For one that was off or paused, `test_a_server_that_was_away_with_its_disk_finds_etcd_too`.
- **Afterwards.** Both first cases hold. With its disk, the next save came after 4 s.
- **Cost.** One call every 5 s from each server to each that is down. A server's port is open while it waits for etcd. With no other server up, it needs a new invite.
