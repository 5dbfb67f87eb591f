# `check` blamed the firewall just after a `submit`

**Found by** the independent test of the offices.

**Cause.** Servers restart for a new job. In two tries their port was closed for 7 s, and `check` dialled only once.

**Fix.** If no server answers, it tries again for 30 s, until all do.

**Test.** `test_servers_that_are_restarting_for_a_new_job_are_waited_for`.

**Cost.** A box with no way out hears so up to 30 s later. A `check` that is already under way at a restart still fails.
