# A disk that was full for seconds switched the policy off

**Found** by the independent test of the office's client. An office with `max_epochs = 1` and `require_consent` had a full disk as its job began, and later trained four epochs.

**Cause.** `joined.json` was tried once. A log with steps and no such file was taken for one of release 0.2.0, whose jobs go on as they are first seen.

**Fix.** This release cannot leave a folder that looks like an earlier one's: it logs `joined` before its first step, and writes `accepted.json` only after `joined.json`. The terms are held in memory, and both files are tried again at each save. A box that restarts without them judges the job by its policy. Dropping the exemption was rejected, since a job that 0.2.0 began must go on. An empty policy or list of names, as a full disk leaves one, now exits 2.

**Test.** `tests/client/test_passing_trouble.py`.
