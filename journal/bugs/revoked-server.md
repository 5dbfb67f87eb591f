# A revoked server still got offices' tensors

**Found by** the independent test of the operator's tools. A revoked machine that ran on with a copy of etcd got 987 micro-batches from an office. And a server
with an old roster replaced an office's list of servers, on disk too.

**Cause.** Offices trusted any server of the cluster, and took the list from whichever they met. 0.2.0 had [dealt with etcd](../revocation.md), and stopped a server that
knows it is cut off from sending a list.

**Fix.** The root key signs a revocation for each server's invite that ends, by `revoke` or by a new invite (`wire/revocation.py`). It is part of the roster's entry, so every copy
merges it, and no write to the registry brings that invite back. An office asks two servers for them, before its first tensor and every minute, keeps them with its
credentials, and refuses those servers in the handshake. A server can add addresses. Only a revocation removes one. Any certificate of the cluster may ask, since an office that
the revoked server enrolled is refused by all the others.

A signed list of the good servers was rejected: an old copy of the operator's folder would sign one that shuts good servers out.

**Tests.** `tests/client/test_revoked_servers.py`. Two assertions in `test_enrolment.py` required that one server's list replace the office's, and were changed.

`revoke` and `invite --replace` also send the signed revocation to the server itself, which then exits whatever its own etcd says
(`test_a_server_with_its_own_copy_of_the_registry_is_told_of_its_revocation`). A sole server with a copy of etcd still trained 20 s after `revoke`, and now stops within 1 s. The command can take 5 s longer if that address is silent.

**Still open,** for a server that is down or out of the operator's reach at that moment, or has been altered. An office that reaches no other server cannot be told (`test_an_office_that_reaches_no_other_server_refuses_it_too`). The first case is that one: its
cluster has one server, so it still fails. Nothing that reaches the office differs from a cluster with no revocation, so the only cure is a signature of the root's that expires. That needs the operator's
key online, and stops all training when it is not. Two revoked servers that answer first can also delay the news, a minute at a time.

**A lease that the other servers sign was considered, and not built.** Take an office that reaches only server A, of A and B. In one world B is dead and A is its honest survivor. In the other, A has been revoked and
B is out of the office's reach. A holds the same keys in both, and nobody else is heard, so the office gets the same bytes. Any rule gives both the same answer:

| the office | a revoked A gets tensors | a lone survivor trains |
|---|---|---|
| Asks for no lease, as now | Until the office reaches another server | Yes |
| Requires a lease of L seconds | For L | For L, and never for an office that starts later |
| Bears L seconds without one | For L, each time that the office starts | Likewise |

A lone survivor must serve, so the first stays. A lease also needs an office's clock, which may be 30 days off, or else a challenge relayed to a second server. Only a signer that outlives every server but A could
tell the two worlds apart, and that is the root key online.

**The cases.** With a second, good server added to the first, the revoked one got 2,718 micro-batches before the fix and none after. The case of the list holds. `cluster.json` now has a checksum, which must be removed before the file is edited.

**Cost.** Two handshakes an office a minute. A start waits about 3 s more if every other server is silent, and `check` and `fetch` up to 10 s. A server that 0.1.0 replaced has no revocation,
since its serial is lost, and its address stays on offices' lists.
