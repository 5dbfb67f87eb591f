# A brief outage of etcd became a job's final notice

**Found by** the independent test of the core. etcd restarted after the last commit. `status` then said for ever that nothing was being saved, and the true notice was lost.

**Cause.** The ending stored the live status, in which a silent registry overrides every other notice.

**Fix.** The ending stores the leader's own figures and notice.

**Test.** `test_a_silent_registry_is_not_stored_as_an_endings_notice`.

**Cost.** None.
