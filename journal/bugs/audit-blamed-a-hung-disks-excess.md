# The audit called a hung disk's checkpoints a broken promise

**Found by** the independent test of the core.

**How it showed.** While a server's disk hung, its checkpoints passed its budget, as *accepted* allows. `audit` said that the promise was violated.

**Cause.** The logs had only the peak of all held bytes.

**Fix.** A server logs each new most of that excess, and the audit leaves that much out of its peak.

**Test.** `test_only_checkpoints_that_no_disk_took_may_pass_the_budget`. The tester's case was not run again.

**Cost.** On such a server, the audit would miss an overrun that is smaller than the excess.
