# `recover` undid a hold, or kept a dismissal that had ended

Found by the second independent test of the operator's tools, on separate processes. Tests are in `tests/operator/test_recovery.py`.

| how it showed | cause | fix | test |
|---|---|---|---|
| The model was held back after the backup, and etcd was lost. After `recover --from backup`, `fetch` gave it out, though a running server knew of the hold. | A server's warning had its position and last checkpoint, and no more. | It carries the job and the dismissals too, and `recover` takes those of the server that is furthest on. | `test_a_recovery_from_a_backup_keeps_what_a_running_server_was_told_since` |
| etcd was restored from before a `resume`. After `recover`, the job ended as incomplete at once. | Dismissals were only ever added. | The most recent record's replace the others. | `test_a_recovery_ends_a_dismissal_that_a_snapshot_brought_back` |

Both first cases now hold. The cost is a larger lease while a server waits. A setting that only lost or stopped servers knew still goes back to the backup's.
