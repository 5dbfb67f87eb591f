# The offices' layers stopped learning while much text was idle

**Found by** the review of the promises: *complete* had an exception for two shifts, and [the crew's rule](../crew.md) had widened it to any large absence.

**How it showed.** At a cut of 4 of 6 layers, German that never met the prose kept 78% of its gain, in one process.

**Cause.** Anchors cannot hold those layers, so they learnt at a 64th of their rate, whether or not the crew's text threatened anything.

**Fix.** [Their step is shortened only as far as anchors cancel the crew's gradient](../offices-layers-in-absences.md). That case kept 90%, before the guard below was added. The same page has what failed, and the costs.

**Still open.** The 64th [remains while nearly finished offices are idle](unopposed-layers-forgot-a-pilot.md). At a deep cut a small office can lose answers: a laggard has too few merges to teach those layers, and nothing holds them for a small absent office whose anchors weigh little.

**Tests.** `tests/server/test_opposition.py`, and `test_a_laggards_client_halves_have_the_jobs_batch_and_decay`. `test_the_offices_layers_learn_from_a_small_laggard_at_its_own_rate` is expected to fail.
