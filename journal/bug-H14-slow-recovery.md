# H14: recovery took longer than promised

**Found by** the benchmarks under faults.

0.2.0 had cured two parts. Scoring no longer comes before training after a rollback (`test_scoring_the_base_model_stops_neither_training_nor_the_first_save`). A server that was slow has its share
soon after (`test_a_slow_server_stays_out_while_slow_and_has_its_share_soon_after`, `test_a_server_that_was_often_slow_is_tried_again_as_soon_as_the_first_time`).

**Still open.** No cure was built. An office leaves a slow server only when its accepted trips have ended, so its wait grows with the slowdown: [up to 71 s](slow-server.md) at a tenth,
where a minute was promised. `test_offices_train_within_a_minute_of_their_server_slowing_to_a_twentieth` shows it. The promise that no accepted trip is dropped stands in the way. Left to try:
have the office itself hang up on a server that has told it to move, which abandons its trips as any lost connection does.
