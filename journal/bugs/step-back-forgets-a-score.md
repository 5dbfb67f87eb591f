# After a step back, a scored model was withheld as unscored

**Found by** the independent test of the operator's tools: `recover --checkpoint N` from a backup, and a `stop` while the office is away.

**Cause.** A checkpoint never holds its own score, and a recovery that goes on kept only the verdict's choice and doubt.

**What failed.** Keeping the history of the latest record, if that ends at the same checkpoint, passed the test below and failed on real processes. There the latest record is the registry's, which has gone on.

**Fix.** The scores come from any record whose newest checkpoint was that one. On real processes, one run each, the model was withheld before and handed over after.

**Test.** `test_a_step_back_to_a_backups_scored_model_keeps_its_score`.

**Cost.** None. A checkpoint that no record scored as its newest is still withheld until offices score it, which needs no `resume`.

**Another way,** which the independent test of the core found: the job had been stopped again with its offices off. The doubt of that later, unscored checkpoint passed to the scored one. It no longer does, though any other doubt still passes. `test_a_scored_model_is_in_no_doubt_because_a_later_one_is_unscored` shows it.
