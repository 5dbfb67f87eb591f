# After a divergence, `resume` trained towards the ruined model

**Found by** the independent check of the promises. An office was switched off while too high a rate ruined pythia-14m. Resumed from the best checkpoint at a sound rate, the job's loss rose from 4.5 to 4.7 or 4.8.

**Cause.** That office's anchors had their targets from the ruined weights, and anchors outlive a generation.

**Fix.** Anchors record the version that gave them targets. A generation that begins before it forgets those targets, in spares and in what a server that sat out hands over too. The next step makes new ones.
The same case then fell from 4.47 to 4.40, and from 4.46 to 4.41.

**Not chosen.** Dropping those anchors. Any rollback could then make the others wait for an office that has gone.

**Cost.** Up to 24 forward passes for each such office.

**Left.** Until the office returns, its anchors may be outputs of offices' layers that were given up. They then pull towards the sound model, but hold that office's text less well.

**Tests.** `test_a_generation_forgets_targets_of_weights_later_than_its_own`, and `test_targets_outlive_a_step_back_only_if_their_weights_do` with the one after it.
