# A recovery left two jobs with one number

- **Found by** the second independent test of the operator's tools, on separate processes.
- **To repeat.** Job 2 runs on one server, which is down when etcd is lost. Recover from a backup of job 1, and submit again. Then recover with that
  server's folder too. Both were then listed, so `--job 2` could give `export` one and `fetch` the other.
- **Cause.** A job's id is never used again, but its number is, and `recover` restored every id.
- **Fix.** Only one job of a number stays. If the registry's has saved work, `recover` refuses until `--checkpoint` chooses the folders'. The other's copies stay as strays.
- **Test.** `test_a_job_gives_way_to_another_of_its_number_only_when_the_operator_says_so` in `tests/operator/test_recovery.py`.
- **Afterwards.** `export` and `fetch` gave the same weights. The case's last `recover` now needs `--checkpoint`.
- **Cost.** The job that gives way can be exported, but not resumed.
