# A recovery listed checkpoints that no server had

**Found by** the independent retest of the recovery's fixes, and again by the independent test of the operator's tools. From a new backup and an old copy of a server's folder, `recover` listed checkpoints that had been pruned. `status`, `backup` and `revoke` then complained for good. A stale `head.json` and `--checkpoint N` did the same. An earlier job could be taken back to a checkpoint that only the backup had, and could then not be exported.

**Cause.** No folder can know what was pruned after it was copied. The running servers were asked only with `--checkpoint`, only about the current job's newest checkpoint, and only if the registry still listed them.

**Fix.** `recover` always asks the servers that any copy of the roster lists. If all answer, and one has a job's newest checkpoint, it leaves out those that none has, but for any that the job may hand over. A job that is taken back needs all the rest on a server, and the refusal names each.

**Tests.** `test_a_recovery_lists_nothing_that_the_running_servers_lack`, `test_an_earlier_job_is_not_taken_back_to_what_no_server_has` and `test_a_step_back_keeps_the_best_that_only_the_backup_has`.

**Cost.** A silent server adds 5 s to a recovery.

**Beside a silent server** they stayed listed, since it might have them, and a backup lists only some of what is kept. A backup now also records the numbers of all that were kept, in `all_kept`, and so overrules an older folder as a server's record does. The test is `test_a_recovery_beside_a_silent_server_lists_nothing_that_was_pruned`.
