# `leave --remove-text` said that it had failed, after it had succeeded

**Found by** the second independent test of the operator's tools, in five of six tries with etcd 50 to 700 ms late.

**Cause.** The server's own look at the registry saw the removal between the request's two writes, and cut the office off before its answer.

**Fix.** The connection leaves the watched list before the first write.

**Test.** `tests/server/test_leaving_office.py`.

**Cost.** None.
