# Commands and servers went to an etcd that the cluster had left

**Found by** the independent retest of the server tier's fixes, in three forms.

1. After `recover --etcd`, one `status` while the new etcd was down asked a server that still ran with its ended invite. All later commands went to the old etcd, so `stop` and `revoke` exited 0 and did nothing.
2. etcd's only member was replaced, and its wiped machine answered as an empty etcd. Commands went there, with the same result.
3. A server that had been off meanwhile waited at the empty one for ever.

**Cause.** An answer was judged by its address, which a new invite may keep. And servers were asked only if a read failed.

**Fix.** An answer is judged by the serial in the answerer's certificate. The operator believes only current invites that were made since the last move. An etcd with neither an owner nor a job counts as no answer: the operator and servers ask, and a server listens. It renews its word for `recover` meanwhile. `revoke`, `invite` and `stop` exit 2 on an empty registry. The revocation is still kept in the cluster's folder and announced.

**Tests.** The last four of `tests/operator/test_moved_etcd.py`, and `test_no_change_succeeds_on_an_empty_registry_and_a_revocation_is_kept`.

**Cost.** With an empty etcd, a command waits up to 5 s for a silent server. `roster.json` gains `left_behind`, and `TellKnown` gains `serial`.
