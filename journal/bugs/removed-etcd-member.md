# A removed etcd member made every server forget the real ones

**Found by** the independent test of the core. One member froze, all three were replaced in turn, and the frozen one woke. When the real members then stalled for 20 s, nothing was saved again until the servers were restarted.

**Cause.** etcd answers `member/list` with no quorum. The call fell through to the address that `init` had been given, whose old list replaced the known members. `revoke` read the same list to see which members to try.

**Fix.** The list is taken only from a member that has just answered a read, which needs a quorum.

**Test.** `test_a_removed_member_that_wakes_cannot_replace_the_list_of_members`. In the first case the next save came 3 s after the stall.

**Cost.** One more read of etcd from each server every 3 s. While etcd has no quorum, that read can take 2 s for each member that is up.
