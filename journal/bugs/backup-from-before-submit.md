# A backup could not be restored into a surviving registry, or left lost checkpoints listed

- **Found by** the independent test of the fixes to backup and recovery, on separate processes.
- **Showed as** two things, once the servers were lost and the registry was not. A backup from before the last `submit` was refused
  with any `--checkpoint`. And after a restore that worked, the registry still listed what the backup lacked, so `status` said
  that copies were short, and `revoke` refused every server.
- **Cause.** `--checkpoint` only cut the current job's list short.
- **Fix** (`_go_back` in `operator/recovery.py`). Going back applies to every job. Each keeps what the folders hold, what their
  records list, and what a running server has. A server's record lists the others' copies, so its folder drops nothing. A
  backup lists only its own. If the folders have nothing of the current job, the number is an earlier job's last, and the current job
  begins again. A server that returns with an unlisted copy keeps it as a stray.
- **Weighed.** Making the backup's job the current one leaves the later job's lost checkpoints listed for good. Dropping all that no
  folder holds would lose the best checkpoint whenever its three servers are down.
- **Tests.** In `tests/operator/test_recovery.py`: `test_a_backup_can_be_restored_into_a_registry_that_has_moved_to_the_next_job` and
  `test_going_back_lists_only_what_the_folders_know_of`. `test_going_back_gives_up_nothing_else_that_a_running_server_has` in `tests/server/test_upkeep.py`.
- **Afterwards.** Both cases hold on separate processes.
- **Cost.** `recover --checkpoint` waits up to 5 s for a silent server. After it, a server keeps every unlisted copy, also an old one
  that it had yet to prune. A stray can be exported, but not listed again.

The same test gave two more leads, both real: [the backup](backup-prunes-another-history.md) and
[a second recovery](second-recovery-brings-work-back.md).
