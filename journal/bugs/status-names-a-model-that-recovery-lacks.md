# After a recovery, `status` named a model that was gone

**Found by** the independent retest of lost and held checkpoints. After `recover --checkpoint 16` from a backup that lacked the best, `status` said "Checkpoint 7 ... is handed over", with its loss. `export` said that none was known to beat the base.

**Cause.** A recovery kept the ending's status whenever the newest checkpoint stayed, though that status describes the one handed over.

**Fix.** If that one has changed, only the kind of ending stays, with a notice. Earlier jobs had the same mistake.

**Test.** `test_a_recovery_shows_no_figures_of_a_model_that_it_lacks`.

**Cost.** Such a job shows no figures until it is resumed.
