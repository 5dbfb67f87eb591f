# `--fetch-to` missed a job that the office slept through

**Found** by the independent test of the office's client. An office that was off for all of job 2 fetched jobs 1 and 3.

**Cause.** It asked only after the current job and those that it had joined.

**Fix.** It asks after every job. So a new office also fetches the earlier jobs that `fetch --job` would give it.

**Test.** `tests/client/test_own_options.py`.
