# A stopped job's late scoring, a recovery, and waits with no end

Servers now open generations for a job that has stopped, so that offices can score it. Three older rules did not know that.

| found by | how it showed | cause | fix | test |
|---|---|---|---|---|
| The independent test of the operator's tools | `recover` from a backup set a stopped job going, and after a restart its withheld model was fetched | A server's later generation was taken for a `resume` | For a job that may be scored, only the orders tell that | `test_a_generation_for_late_scores_is_not_taken_for_a_resume` |
| Reading, after a lead of that test | After a recovery an earlier job was being scored for ever, and `approve` refused it | Its records from before and after the next `submit` tie, and the older could win | A recovery ends every earlier job's scoring, as `submit` does | `test_a_recovery_leaves_no_earlier_job_waiting_for_its_scores` |
| The same | `export`, `approve` and `submit` waited for ever | Any live server counted as one that scores, though it may lack the checkpoint or the model | They wait only while a leader reports a generation, with five minutes for a regrouping | `test_no_command_waits_for_ever_on_a_scoring_that_no_server_can_begin` |

**Cost.** If servers take over five minutes to load, a `submit` goes ahead, and the earlier model stays withheld.
