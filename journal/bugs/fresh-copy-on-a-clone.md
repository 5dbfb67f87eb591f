# A fresh copy of the operator's folder passes for the real one

**Found by** the independent retest of the servers' fixes, in two of two runs. After a `status` within seconds of the copying, on a host with the same uptime, `stop` exited 0 while the job trained on.

**Cause.** `_servers_host` in `operator/cluster.py` trusts the copied leases until they end.

**Open.** No fix has been tried, and it has no test.
