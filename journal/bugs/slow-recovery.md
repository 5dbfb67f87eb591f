# Recovery took longer than promised

**Found by** the benchmarks under faults.

0.2.0 had cured two parts. Scoring no longer comes before training after a rollback (`test_scoring_the_base_model_stops_neither_training_nor_the_first_save`). A server that was slow has its share
soon after (`test_a_slow_server_stays_out_while_slow_and_has_its_share_soon_after`, `test_a_server_that_was_often_slow_is_tried_again_as_soon_as_the_first_time`).

**Still open.** An office leaves a slow server only when its accepted trips have ended, so its wait grows with the slowdown: [up to 71 s](../slow-server.md) at a tenth,
where a minute was promised. `test_offices_train_within_a_minute_of_their_server_slowing_to_a_twentieth` shows it. [Exact gradients](gradients-off.md) add the pass that was under way as it slowed.

No limit can hold while that server must compute them. It accepts before anyone knows that it will slow, and needs two round trips' worth to keep its links full. The wait is that work times the slowdown.

Two cures were tried in the simulator, with 24 offices, three servers and trips of 0.7 s. Each range is of three moments of slowing, and gives the seconds until the last office has left.

| | 300 ms, a tenth | 300 ms, a twentieth | 2 s, a twentieth | cost |
|---|---|---|---|---|
| As it is | 16-24 | 24-48 | 108-143 | |
| A server accepts only what its links carry | 19-24 | 40-45 | 91-102 | 14 to 25% of a healthy tier's speed |
| It hands its trips back when its offices are to move | 2 | 2 | 2-5 | 2 to 11 accepted trips dropped |

- The first does not reach a minute. The second drops accepted trips for overload, which the promise *accepted* forbids, and which was [a bug](overloaded-server-drops.md). Neither was kept.
- Left to try: move a session with its trips. The new server would take the stored tensors within its own budget, and the office would keep its flights across the connection. That changes both protocols, and there was no time to test it.

**Two leads.** Offices were [moved to a server that they could not reach](moved-to-an-unreachable-server.md), which is fixed.
A leader's own silence still does not count towards sitting out. In the simulator, with 2 to 4 servers and pauses of 8 or 15 s every 25 s, it lost the lead at its first silence and sat out at its third, where a follower does at its second.
That is one more rollback, and no loop, so it was left.
