# At a deep cut, a larger latecomer wiped out a pilot

**Found by** the independent tests of [the guard for finished offices](unopposed-layers-forgot-a-pilot.md).

**How it showed.** At a cut of 4 of 6 layers, a pilot gave 36 of 36 answers. After `resume` with a larger office it gave 0 to 15. The model was withheld only if the pilot had made its last step, and was there to score.

**Cause.** Anchors are outputs of the offices' layers as they were. Once those layers moved, the server block was held to inputs that no question gave any more. A pilot with under a sixteenth of the text had no guard.
One that was stopped just before its end counted as at work, and so had no anchors at all.

**Fix.**

1. An idle office that cannot teach again sends the same passages after each sixteenth of the job. They keep their first targets, so the server block learns to give the old answers from the new inputs.
2. While such an office is switched off, the offices' layers keep the least share of their rate. At a deep cut that holds however small it is.
3. An office that is nearly done, in a job that is not, is idle until the job has caught up.
   At first it finished before the others went on. The independent test of that rule found that all then waited for its share, if that was down, and that a job with a limit was left out. It was never released.

**Tried,** in one process at that cut, with one seed. The pilot began with 71% of its answers.

| the offices' layers | answers, % | the latecomer's gain |
|---|---|---|
| Learn freely | 28 | 0.198 |
| Step at right angles to the pilot's last 24 gradients | 50 | 0.197 |
| **Learn freely, with anchors renewed** every 4 steps; and every 16 | 65; 65 | 0.198; 0.198 |
| Also get the anchors' gradient, which needs a new kind of trip | 69 | 0.199 |
| **A 64th of the rate** | 71 | 0.168 |

At a cut of 1 it kept all its answers with no help.

**Cost.** Up to 16 recalls of 24 passages for such an office. A pilot that is off costs the latecomer the difference in the last row, until its client runs again.
If the office moves to another server, its anchors get new targets there.

**Tests.** `test_renewed_anchors_keep_their_targets_until_their_office_teaches_again`, `test_they_learn_beside_a_pilot_that_is_there_to_renew_its_anchors`,
`test_the_offices_layers_are_guarded_for_a_pilot_that_cannot_teach_again`, `test_an_office_that_is_nearly_done_is_held_and_keeps_nobody_waiting`.
