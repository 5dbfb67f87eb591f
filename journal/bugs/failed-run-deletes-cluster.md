# After a failed run, the next one deleted the user's cluster

**Found by** the independent test of the operator's tools. A `run --out .` failed on a wrong path and left `run.lock`. The user
then made `cluster/` and `etcd/` there, and the next run removed both, with the root key.

**Cause.** The lock was taken as proof that everything with a run's names was a run's.

**Fix.** Only `run.json` proves that. Until it is written, each folder that a run makes holds a mark (`RunFolder.make`). A run that
fails removes its marked folders. Those of a killed one are moved aside by the next, since anyone may have added to them. Anything
else with a run's name is refused. Writing `run.json` first would not do: a job that failed its checks could then not be mended.

**The same mistake elsewhere.** Every removal and overwrite in `lab/`, `learning/`, `cli/` and `operator/evaluate/` was read.
`dealt/client-*` and `faults.jsonl` fall under this fix, and `model/` under [that for exports](export-deletes-files.md). `compare`, a study and `evaluate` overwrote any
`report.html`, plot or results file, and now need their own results file as proof (`require_own_report`). The others stay: faults
within `nodes/`, `async-extended/` when it has a `run.json`, the kernels' cache, and files in the hub's cache that fail their checksum.

**Tests.** In `test_run_results.py`: `test_a_failed_run_gives_the_next_no_right_to_the_users_files`,
`test_what_a_killed_start_left_is_set_aside_and_a_begun_jobs_folders_stay` and `test_a_report_does_not_overwrite_the_users_file`.
The first case now leaves every file as it was.

**Cost.** A folder in which a run of 0.1.0 failed its checks is refused until its `cluster/` is removed.
