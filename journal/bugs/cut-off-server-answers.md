# A server that was cut from the registry answered from its old record

- **Found by** the independent tests of the tier and of offices.
- **Showed as** `fetch` giving an old model as the finished one, or refusing a finished one, and an office told "complete"
  at a third of its work. A cut-off follower also went on training a revoked office, and never pruned.
- **Cause.** Answers came from the last look, however old. Only a leader left when the registry fell silent.
- **Fix.** The model, an ending and an account are given only after a read of the commit record made for that request.
  Otherwise the server hangs up, and the office asks another. A greeting from a server that is out of touch lists no
  servers, and `fetch` passes over it. A follower leaves its generation after 12 s, as a leader does. A server also notices
  that the cluster went to another job and back.
- **Tests.** `tests/server/test_upkeep.py::test_a_server_that_is_cut_off_…` (two), and
  `tests/protocol/test_failover.py::test_a_follower_that_loses_the_registry_leaves_until_it_is_back`.
- **Afterwards.** All five scripts hold. Their set-up had to change: `http://` etcd is reached through a relay on each machine's loopback,
  etcd must not advertise a way round the cut, and an edited `cluster.json` must lose its checksum.
- **Cost.** `fetch` needs the registry, so etcd's quorum must stay up with the last server. A server cannot tell "the others
  were shut down" from "the others went on without me". With three servers, nothing is saved while one is cut from etcd.

## The 12 s before it leaves

A server that had just been cut off still trained an office that had just been revoked. Now a member whose look has failed,
or is 2 s late, asks three other servers for their rosters each second. It hangs up on anyone whose invite has ended there,
and admits them again only on the registry's word. It does not merge those rosters, since a revoked server could then
write to etcd through it. The test is `test_a_server_that_is_cut_off_hears_of_a_revocation_from_the_others`.

That left a server that reaches no other which can read etcd, such as the only one. So `revoke` and `invite --replace` now tell every server themselves
(`test_the_operator_tells_a_server_that_is_cut_off`). They wait up to 5 s for a silent one. With real programs, the server accepted its last micro-batch 10.7 s after `revoke` had exited, and now accepts none.

Servers now acknowledge that word. If one does not while a job runs, the command waits until that server must have left its generation: 16 s, and 4 s more for each address of etcd beyond three
(`test_the_operator_outwaits_a_server_that_cannot_be_told`). With the only server cut from etcd and the operator, its last micro-batch came 10.5 s after `revoke` had exited, and now 4.8 s before.
The cost is that wait, also for a server that is merely down.

**Still open, with no fix.** A server that hears from none of the three cannot know, and trains the office for up to 12 s while the command waits. The first test's
second case is expected to fail. Only a shorter limit would help, and that would undo unsaved work at every election in etcd.
