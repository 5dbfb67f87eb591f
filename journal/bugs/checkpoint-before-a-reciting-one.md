# The checkpoint before a reciting one passed as clean

**Found by** the independent test of the operator's tools. Checkpoint 15 was withheld for recital. `export --checkpoint 14`, two seconds older, had a clean card, and a job that started from it was fetched with no `approve`.

**Cause.** Only findings up to a checkpoint counted, so one that nobody had counted read as clean.

**Fix.** Where an office did not count a checkpoint, both its last count and its next one stand for it. The commit record keeps the clean count before a finding too, so that a best checkpoint which was counted stays clear.

**Test.** `test_an_office_that_misses_a_checkpoint_is_judged_by_its_last_count_and_its_next`.

**Cost.** A best checkpoint is withheld if an office missed it, and later found recital.
