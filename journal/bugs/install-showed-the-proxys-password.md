# `install` showed a proxy's password, and dropped `https_proxy`

**Found by** the independent test of installations, from reading.

**Cause.** `--proxy` went into the service's command line, which every user can read. The variables that `install` itself had used did not reach the service.

**Fix.** Either way, the proxy goes into the file of variables that only root can read.

**Test.** `test_the_service_gets_its_proxy_where_no_other_user_can_read_it`.

**Cost.** None.
