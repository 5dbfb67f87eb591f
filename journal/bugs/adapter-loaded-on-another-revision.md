# The documented code put an adapter on the newest base model

**Found by** the independent test of the trained model. With `main` moved on, the export gave 0 of 72 answers, and no warning.

**Cause.** `transformers` reads the base's name from `adapter_config.json`, but not its `revision`.

**Fix.** The documented code passes the revision from `training.json`. And an export asks what `main` means: if that is another commit, the adapter names the cache's folder, so the earlier code is right too.

**Still open.** The earlier code gets the newest base if `main` moves after the export. A name on the hub cannot carry a revision. An adapter that always named the folder would load on no other machine. With the base's files beside the adapter, `transformers` 5 would use them, but a reader that knows no adapters would take that folder for the bare base.

**Tests.** `test_the_documented_code_loads_the_revision_that_was_trained_on` and `test_a_program_that_names_no_revision_gets_the_one_that_was_trained_on`, whose second case is expected to fail.

**Cost.** An adapter's export asks the hub once. If `main` has moved, even by an edit of its README, another machine must load the base itself.
