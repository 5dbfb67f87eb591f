# Each stop held one more checkpoint

**Found by** the independent retest of held checkpoints. Every stop and resume added one, so no disk was sure to be large enough.

**Cause.** A checkpoint that was handed over was freed only when most offices found a later one no worse. That never comes while the loss creeps up, while most are away, or if no step lies between two stops.

**Fix.** Beyond three, one is freed if another held one has the same weights, or if its own scorers find another no worse. The oldest, the latest and the best stay.

**Tried.** A hard cap of three. In the seeded test, seed 142 then lost a model at 2.4 and kept none better than 3.0, since nobody could compare them. A full disk loses nothing, so checkpoints that no office can compare are still all held. That takes a reread or other offices before each stop, with most offices never there together. `test_stops_that_no_office_can_compare_hold_no_more_than_three_checkpoints` is expected to fail.

**Tests.** `test_stops_hold_no_more_than_three_checkpoints` and `test_stops_with_no_step_between_them_hold_no_more_than_three_checkpoints`. The seeded test had demanded that every handed-over checkpoint stays. It now lets one go only beyond three, and only if one is kept that is truly no worse.

**Cost.** A model that a stop handed over can be pruned sooner. `record.json` has each held one's `same_as`.

**Afterwards.** `table-of-scores.md` closes the open case, and replaces that test.
