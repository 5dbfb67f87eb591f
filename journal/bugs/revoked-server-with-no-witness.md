# A revoked server got the tensors of an office that reached no other

**Found by** the independent test of the operator's tools, and left open by [the first fix](revoked-server.md).

**Cause.** To an office, a lone survivor and a revoked server look the same, and it served both.

**Fix.** It now serves neither, if it knows of three servers or more. It takes no welcome, credit or order to score unless a second server has answered its question of who is revoked in the last three minutes.
A leader that is alone counts no absence.

**Cost.** The last server of three or more trains nothing. It could not have saved either. An office whose firewall lets it reach only one server stops, and says why. The simulator's offices do not ask for a second server.

**Still open** with one or two servers, where the same rule would end training at the first death. Two revoked servers can also vouch for each other to an office that reaches no third: `test_two_revoked_servers_cannot_vouch_for_each_other` is expected to fail.

**Tests.** `tests/client/test_revoked_servers.py`.

**Tried later:** asking for a witness with two servers too. The quick tests of failover and revocation passed, but an office that knows of one server stayed exposed, and by the rule the survivor of two, which is a local run's default,
would stop training. That would trade the promise on a server's death for half a cure, so it was not kept.
