# A recovery, or a restored registry, gave up saved work unasked

Found by the independent test of the operator's tools, and by the independent test of the fixes to copies. The rule that
cures most of them: saved work is given up only when the operator names a checkpoint. Tests are in
`tests/operator/test_recovery.py`.

| how it showed | cause | fix | test |
|---|---|---|---|
| `recover` from a stale folder, with the servers down, lost a finished job. | Any recovery outranked all that servers knew. | Only `--checkpoint` does. Otherwise a server that knows more makes the job wait. | `test_a_server_that_was_down_does_not_follow_a_recovery_that_knew_less` |
| One server with an old disk began a generation on a restored registry, and the others followed and pruned. | A generation outranked saved checkpoints, and only commands read the servers' warnings. | Checkpoints rank first, and every server heeds the warnings. | `test_a_server_as_old_as_the_registry_leads_nobody_past_saved_work` |
| `recover` took an uncommitted copy for the saved one of that number. | It chose by number. | What a server reports joins the chain by generation. | `test_a_copy_that_was_never_committed_does_not_stand_in_for_the_saved_one` |
| A server followed another cluster that had taken its empty etcd, and pruned its model. | Only commands checked the owner. | Each look does, before any write. | `test_a_server_does_not_follow_another_clusters_registry` |
| `recover --etcd` overwrote another cluster. | No check of the target. | The owner's key, or for a registry of 0.1.0 its roster. | `test_a_cluster_does_not_move_into_another_of_the_first_release` |
| A damaged `registry.json` made `export` and `recover` fall back to job 1. | Later jobs' folders were not read. | Each job's `head.json` and checkpoints stand in. With no `head.json`, the last job is taken as current. | `test_a_folder_whose_record_is_damaged_still_has_every_job` |
| By reading: `submit` to an outdated registry, with the servers down, hid the last job's later checkpoints. | A new turn outranked them. | A server compares earlier jobs too, and waits. It now [tells the others](earlier-jobs-work-unnamed.md). | `test_a_submit_to_an_outdated_registry_hides_no_work_of_the_last_job` |
| After `recover`, `invite` ejected a running server. | A server noted its invite only at its start. | It does so in each note. | `test_a_running_servers_name_is_still_in_use_after_a_recovery` |

Afterwards each finder's script held. The first had to accept that the servers wait.

## Cost and limits

Each look at the registry, once a second on each server, has two more reads. A forgotten server that returns with later
work stops the job until the operator decides, or stops that server.

Servers that know nothing better can still [save past the lost work](saved-past-lost-work.md), which is then kept.
