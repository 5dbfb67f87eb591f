# A stop on a snapshot from before a `submit` missed the job

**Found by** the independent test of the operator's tools. With the server down, `stop` exited 0, and after `recover` job 2 trained on.

**Cause.** The request was stored under job 1, which the snapshot had as current. The recovery read only job 2's.

**Fix.** It reads both, and keeps one that is later than the `submit`.

**Test.** `test_a_stop_on_a_snapshot_from_before_a_submit_stops_the_later_job`.
