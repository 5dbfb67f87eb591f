# The documented code put an adapter on the newest base model

**Found by** the independent test of the trained model. With `main` moved on, the export gave 0 of 72 answers, and no warning.

**Cause.** `transformers` reads the base's name from `adapter_config.json`, but not its `revision`.

**Fix.** The documented code passes the revision from `training.json`. A program that passes none still gets the newest. Naming the cache's folder as the base would mend that on one machine, but the adapter would then load on no other, so it was not done.

**Test.** `test_the_documented_code_loads_the_revision_that_was_trained_on`, and the expected failure beside it.

**Cost.** Programs that copied the earlier code must add `revision`.
