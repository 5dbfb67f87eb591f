# A passing failure of DNS ended a starting server for good

**Found by** the independent test of the core. Every server binds anew after a `submit`. With name lookups failing just then, all three exited 2, which systemd does not restart.

**Cause.** Every failure to listen was taken for the user's mistake.

**Fix.** A name that does not resolve, or an address that the machine does not have yet, exits 1. A port that is in use or forbidden still exits 2.

Its retest found that `status` then showed such a server as starting, with no reason. It notes its exit again, which `test_a_server_that_cannot_listen_says_why_it_left` shows.

**Test.** `test_an_address_that_may_yet_come_up_is_no_mistake_of_the_users`. **Cost:** systemd keeps retrying a server whose address is really wrong, with the same message each time.
