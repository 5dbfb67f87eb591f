# An outage in an office's trial rejected a sound release

**Found by** the review of the known issues. Twenty minutes with no server, after an office's first work on a new release, made its timer go back, and refuse that release for a day.

**Cause.** The trial was the age of a file that the client wrote once, at its first work.

**Fix.** Whenever the client has no work through no fault of its own, it writes `waiting` there. At its next work it writes `trying` again, dated back by the time that it has already had. So a timer of an earlier release follows the new rule too.
To pause at every lost connection was rejected: a release whose tensors the servers refuse loses each within a second, and would stay for hours.

**Test.** `test_a_trial_counts_only_the_time_in_which_the_office_has_work`.

**Cost.** A release that can work once, and then never connect again, is no longer taken back.

**Still open,** with an expected failure: a client that hangs before its first work looks like one that prepares a large folder. A server that keeps the connection and gives no work still uses the trial up.
