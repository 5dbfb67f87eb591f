# After a restore, a stopped job handed over a ruin that nobody had scored

**Found by** the independent test of the operator's tools. A backup fell between a blow-up and the next score. The job was resumed, stopped, and then recovered to that checkpoint. Offices got a loss of 10.03, where the best had 4.87.

**Cause.** A recovery took its last checkpoint for scored unless every record said otherwise. So a later checkpoint's score, or no record at all, released it. An earlier job that was taken back never raised that doubt.

**Fix.** It is unscored unless some record vouches for that very checkpoint, as its best, a held one, or a model that was scored. An earlier job is stopped by the same rule as the current one.

**Test.** `test_a_step_back_hands_over_no_checkpoint_that_is_not_known_to_have_been_scored`.

The life cycle's simulator now sets each recovered model against the base. Seed 3606 then showed one more way: a checkpoint that no record lists at all. That is unscored too.

**Cost.** A stopped job that goes back to any other checkpoint needs `resume` or `approve`, even if that one was sound.

## Three smaller finds of that test

- `status` showed nothing saved for a doubted model that was stopped with no leader. It read a checkpoint's figures only for an ending with no notice, and the doubt had added one. No release had that. `test_a_job_that_ended_with_no_leader_shows_its_checkpoints_figures`.
- By reading: a newcomer whose own score rose by 0.03 nats counted as wanting the best, which has none of its text. That now takes a rise beyond its own tokens' chance. `test_a_complete_model_has_the_office_that_came_last`.
- By reading: `audit` did not set the peak in a server's `shut_down` line against its budget. `test_a_violation_is_named`.
