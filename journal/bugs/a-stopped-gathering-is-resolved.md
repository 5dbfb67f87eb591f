# A job that was stopped while it gathered was resolved after a recovery

**Found by** the independent test of the operator's tools. One of two offices was ready, the job was stopped, and etcd was lost. After `recover`, the server fixed the rank, batch and rate from that one office.

**Cause.** A recovery keeps an ending and deletes the request that led to it. The gathering looked only at the request.

**Fix.** It looks at the ending too.

**Test.** `test_a_job_that_a_recovery_left_stopped_is_not_resolved`.
