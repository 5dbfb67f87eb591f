# An overloaded server dropped accepted trips

**Found by** a run of the simulator, in which a slow server dropped 160 trips as stale, and a clean run none.

**Cause.** A trip aged in the server's own queue as it does at an office.

**Fix.** In 0.2.0 a trip is stale only if K versions passed while its office had it. Any other has its forward pass again. That was kept: [slow-queue.md](../slow-queue.md) has the options and the cost, about 3 s for each slowdown.

**Tests.** `test_a_server_that_is_30_times_slower_drops_nothing`, which has no drops, and `test_the_referee_notices_a_drop_from_a_servers_own_queue`. The referee checks this in every seed.
