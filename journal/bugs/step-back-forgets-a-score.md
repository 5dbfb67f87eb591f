# After a step back, a scored model is withheld as unscored

**Found by** the independent test of the operator's tools: `recover --checkpoint N` from a backup, and a `stop` while the office is away. `resume` or `approve` releases the model.

**Cause.** A checkpoint never holds its own score, and a recovery that goes on keeps only the verdict's choice and doubt.

**What failed.** Keeping the history of the latest record, if that ends at the same checkpoint and hands it over, passed the test below. The finder's script on real processes still failed, so that was undone.

**Still open.** `test_a_step_back_to_a_backups_scored_model_keeps_its_score` is expected to fail. It shows only that first cause.
