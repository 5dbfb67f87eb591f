# `status` did not name a running server whose clock jumped

**Found by** the independent test of the operator's tools.

**Cause.** It tried the certificates of servers that were left out. A member keeps its open connections, and so was never tried.

**Fix.** It compares each member's last stamp with its own clock, at no cost.

**Test.** `test_a_member_whose_clock_has_jumped_is_named`.
