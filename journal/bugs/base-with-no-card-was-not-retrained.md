# `remove` could not retrain a job whose merged base had lost its card

**Found by** the independent test of the fixes to the operator's tools. The job was rightly withdrawn, and the command then asked for a `submit`.

**Cause.** The search for a clean start read only cards.

**Fix.** It first looks the base's weights up in the cluster's notes of exports, and goes on from the job that made them.

**Test.** `test_a_job_on_a_merged_export_that_has_lost_its_card_is_trained_again`.

**Cost.** The base's weights are hashed once more.
