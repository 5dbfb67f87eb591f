# One follower's crash stopped 16 servers for 435 s

**Found by** the first independent test of whole jobs, with a large checkpoint. **Cause:** each timeout of the meeting gave up the downloads.

**Fix.** In 0.2.0 every member keeps the checkpoint in memory, a download outlives its generation, and the meeting begins only when all have loaded. See [failover.md](../failover.md).

**Tests.** `test_one_followers_crash_costs_sixteen_servers_one_regrouping_and_no_download` and `test_a_server_with_a_slow_link_catches_up_while_the_others_train`.
In the first case, on a crowded machine, the longest stall was 17 s.
