# A server with an earlier job's later work went unnamed, and `revoke` let it go

- **Found by** the second independent test of the operator's tools, on separate processes.
- **Showed as** lost checkpoints. A server was down while the registry was recovered from a backup, and the next job was submitted. Back up, it waited,
  but `status` called it "invited", `export --job 1` gave the older model, and `revoke` exited 0.
- **Cause.** It took no `ahead/` lease for an earlier job, so only its log knew.
- **Fix.** It takes one, which is compared with that job's last commit. `recover` then needs its folder, or `--checkpoint` to give that work up.
- **Test.** `test_a_server_with_an_earlier_jobs_later_work_is_named_and_not_revoked` in `tests/operator/test_recovery.py`.
- **Afterwards.** The first case holds.
- **Cost.** The current job waits too, until the operator decides or stops that server.
