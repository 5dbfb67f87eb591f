# A running server gives out an earlier job's old model after a recovery

It is a wrong answer, and a gap in [an earlier fix](recovery-gives-up-saved-work.md).

- **Found by** the independent test of the fixes to backup and recovery, on separate processes.
- **To repeat.** Train on s0 and s1, stop, and copy `cluster` and s0's folder. Resume, stop again, and end both servers. Put the
  two copies back, submit job 2, and start the servers. s1 waits, since it has later work of job 1. Run
  `recover cluster --from s1.state`. `status --job 1` now shows the later checkpoint, but `fetch --job 1` exits 0 with the old
  one, from s0. It showed in 2 runs of 2. With s0 restarted after the recovery, it gave the later one.
- **Cause.** `Witness` in `server/watch.py` reads the other jobs once, and a server starts afresh only when the job or its turn
  changes. `_restore_other_jobs` in `operator/recovery.py` changes neither.
- **Fix.** After a resume or a recovery, a server reads the earlier jobs again, and starts afresh if they have changed. That costs one read each time. Raising the turn was rejected by argument: the recovered commit would then outrank later work on a server that is down. The first case held in one run. It has had no independent retest.
- **Test.** `test_a_running_server_learns_what_a_recovery_gives_back_to_an_earlier_job` in `tests/operator/test_recovery.py`.
