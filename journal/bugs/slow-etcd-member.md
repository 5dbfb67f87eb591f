# One slow etcd member left the tier without a leader

- **Found by** the independent test of the tier.
- **Showed as** no leader for 70 s, with one member of three answering in 1.3 s.
- **Cause.** Calls stayed with a member for as long as it answered within 2 s, but a lease of 3 s takes several calls.
- **Fix.** A member that took over 0.4 s, or failed, goes behind the others for 30 s. If all are slow, the quickest is
  used. 0.2.0 already learns etcd's members, so replacing all of them no longer stops training.
- **Tests.** `tests/storage/test_registry_etcd.py::test_a_slow_member_is_passed_over_until_the_others_are_worse`, and
  `test_servers_and_the_operator_outlast_the_only_etcd_member_that_they_were_given` in `tests/operator/test_machines.py`.
- **Afterwards.** The script holds. On an overloaded machine, the next checkpoint came 19 s after the leader was killed.
- **Cost.** While one member hangs and the one in use is slow, a call may lose 2 s on the hung one, once in 30 s.

## A lost disk

The learnt members are kept on the server's disk. If that was lost after every member in its invite had been replaced, the
server waited for ever. An independent test of this fix found that. Now a server with no `registry.json` that reaches no member
asks the servers in its invite for etcd's members. It passes over an address that a signed revocation names, and etcd must
still show a certificate of its authority. The test is `test_a_server_that_lost_its_disk_finds_etcd_after_its_members_have_changed`.

If none of those servers is left either, [the others tell it](server-cannot-find-etcd.md).
