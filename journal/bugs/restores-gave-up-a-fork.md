# Restores could delete or pass over another history's saved work

**Found by** the life cycle's simulator, in 11 of 5,000 seeds, in two more once those were mended, and in one of the next 5,000.

| cause | fix |
|---|---|
| Strays were counted once, from the copies in sight and the folder's last record. A copy that turned up later was deleted. | Each recovery records what it listed. A server deletes no other copy from before the last one. |
| Among the folders' records of one job, a later turn outranked more work. | They are ordered by `Commit.progress`, as the registry's were. |
| If the newest checkpoint was only reported, the copies before it were taken for the record's own history. | The newest copy that has a timeline gives the history. |
| After a step back, a backup deleted its newest checkpoint, which was scored only later, as the best. | That one stays too. |
| A step back went to a checkpoint that was saved while the best was lost. Its scores did not pin the best, which had since turned up. | The best is marked as lost again, so it stays, and can be exported by its number. |

**Tests.** `test_saved_work_outlives_restores_that_meet_hidden_disks_or_old_leaders`, and two mutations. The first rule covers three older ones, which still serve a recovery made by 0.3.0, so their mutations run without it.

**Cost.** A server that was away over a recovery keeps its old copies as strays, until the operator removes them.
