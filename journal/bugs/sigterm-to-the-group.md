# SIGTERM to a server's process group undid work

**Found by** the independent test of the servers. The server gave up its last save.

**Cause.** Its lanes died of the signal.

**Fix.** They ignore it, and are killed when the server exits.

**Test.** `test_a_lane_outlives_sigterm_and_ends_with_its_server`.

**Cost.** None.
