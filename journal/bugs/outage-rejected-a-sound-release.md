# An outage in an office's trial rejected a sound release

**Found by** the review of the known issues. Twenty minutes with no server, after an office's first work on a new release, made its timer go back, and refuse that release for a day.

**Cause.** The trial was the age of a file that the client wrote once, at its first work.

**Fix.** Whenever the client has no work through no fault of its own, it writes `waiting` there. At its next work it writes `trying` again, dated back by the time that it has already had. So a timer of an earlier release follows the new rule too.
To pause at every lost connection was rejected: a release whose tensors the servers refuse loses each within a second, and would stay for hours.

**Test.** `test_a_trial_counts_only_the_time_in_which_the_office_has_work`.

**Cost.** A release that can work once, and then never connect again, is no longer taken back.

## A hang before the first work

Such a client looked like one that prepares a large folder, or has no job. So it now shows that it is one of those: each minute it writes a file, if its event loop turns, and if any step of getting ready has used a processor in another thread or process. The timer goes back if systemd has run the client for 20 minutes with no such sign. Both use the monotonic clock, which stands while a box sleeps.

To count the trial from the start, and renew it in each wait, would have needed no new timer. But a box that lost its power while it waited would then have rejected a sound release. To go by the step's percentage would have rejected every release on a share that takes 20 minutes to list.

**Test.** `test_a_release_that_hangs_before_its_first_work_is_taken_back`, with a stand-in for systemd.

**Cost.** A small write each minute, on a box with a timer. A share that hangs for 20 minutes of a trial puts the upgrade off for a day.

**Limits.** A timer that an earlier release installed keeps its own rule. An endless loop in another thread still passes for work. A server that keeps the connection and gives no work still uses the trial up.
