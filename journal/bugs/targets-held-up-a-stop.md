# Anchors' targets held up a planned stop until it rolled back

**Found by** the independent test of slow passes.

**How it showed.** With passes of 7 s and two lanes, a server was told to stop 15 s after an office had gone off. It left after 80 s, and three versions were undone. 0.3.0 stopped in 32 s.

**Cause.** One step ran all 24 anchors of each newly idle office to fix their targets, and the drain waited for it.

**Fix.** While the tier drains, a step fixes only the targets of the anchors that it draws, and breaks off its probes. The rest are fixed when training goes on.

**Not chosen.** Always fixing a few in each version. An answer can go within four steps, so late targets would hold the model to what it had already lost.

**Cost.** After a drain, some targets are a few versions late. The stop now takes 75 s in that case, with no rollback (one run). Slower passes can still overrun the 80 s, as passes of 10 s do with nobody away.

**Test.** `test_a_drain_does_not_wait_for_the_targets_of_anchors_that_no_step_needs`.
