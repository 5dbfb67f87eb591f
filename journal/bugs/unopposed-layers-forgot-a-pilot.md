# The offices' layers forgot a finished pilot while nothing opposed them

**Found by** the independent test of [the rule for those layers](../offices-layers-in-absences.md). It was never released.

**How it showed.** At a cut of 4 of 6 layers, `resume` added a larger office. The pilot fell from 36 of 36 answers to 18 and 15, and the model was handed over.

**Cause.** Anchors cannot show harm that is done below them, and unrelated text cancels nothing. So those layers learnt at almost their whole rate.

**Fix.** They keep the least share while idle offices with over a sixteenth of the crew's text are nearly done, and so cannot teach again. The case then gave 36 at both offices, in one run.

**Cost.** In such a turn the offices' layers learn almost nothing, as before. Connected offices now [renew their anchors](latecomer-wiped-out-a-pilot.md) instead.

**Tests.** `test_the_offices_layers_are_guarded_for_a_pilot_that_cannot_teach_again`, `test_they_are_not_guarded_for_an_absent_office_that_can`.
