# A backup lost its own model, or could not be restored

Found by the independent test of the operator's tools, and by the independent test of the fixes to copies. Tests are in
`tests/operator/test_recovery.py`, unless named otherwise.

| how it showed | cause | fix | test |
|---|---|---|---|
| `backup` just after `submit` deleted the earlier backup's only checkpoints, and exited 0. | A model that could not be reached was a warning, and pruning went on. | What the backup had of that job stays listed, and it exits 2. | `test_a_backup_keeps_what_it_had_of_a_job_whose_servers_are_away` |
| Earlier jobs' dismissals were not in a backup. | Only the current job's were read. | Each job has its own. | The same |
| With the servers lost and the registry alive, `recover --checkpoint N` said that N was not kept. | Only the newest record's list counted. | So does any older record's, for copies that are there. | `test_a_backup_can_be_restored_into_a_registry_that_outlived_the_servers` |
| A server started on that backup pruned it. | It trusted that newer copies existed. | It prunes saved checkpoints only once it has the newest, on its disk or in memory. | `test_a_server_back_with_an_old_folder_prunes_only_once_it_has_something_newer` in `tests/server/test_upkeep.py` |
| A recovery from a backup and a server's folder pruned the kept checkpoints in the middle. | A backup lists only what it holds, and won a tie. | The lists are merged. What a recovery from a backup alone drops stays on the servers as strays. | `test_a_backup_beside_a_servers_folder_drops_no_kept_checkpoint` |

Afterwards the finders' scripts held. The last needed a larger `checkpoint.keep`: on a slow machine, ordinary pruning had
reached its checkpoints.

Cost: `backup` reads its copies once more. It exits 2 for as long as an earlier job's model is lost, though it writes the rest.
