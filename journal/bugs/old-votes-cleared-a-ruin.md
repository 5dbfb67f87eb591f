# Votes on earlier weights cleared a ruined model

**Found by** the independent test of [the check with scoring off](ruin-with-scoring-off.md). Two offices found a stop's model sound. After a resume at a rate of 3 only one was there, and the ruin was handed over.

**Cause.** An absent office's word on taught text stood until it compared again, for the model as well as against it.

**Fix.** If most of those who compare find a checkpoint worse than the start, earlier words in its favour go.

**Cost.** One office that is there alone can put the model in doubt.

**Test.** `test_absent_offices_words_on_earlier_weights_clear_no_later_ones`.
