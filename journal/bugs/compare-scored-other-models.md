# `compare` scored other models than it left

**Found by** the independent test of the trained model. Runs that passed their best handed that over, while the gains were the last checkpoints'. The summary also left out offices whose loss was 0.

**Cause.** `compare` ended each curve at the last checkpoint, and left each run's own export. The summary took 0 for no score.

**Fix.** `compare` exports the last checkpoint in place of an earlier one, and a note names the best. The summary tests for `None`.

**What failed.** The first fix ended each curve at the run's best. The two models were then at unequal tokens, which the docs rule out.

**Test.** `test_a_comparison_from_start_to_export` and `test_a_summary_counts_an_office_whose_loss_fell_to_nothing`.

**Cost.** One more export, outside the timed runs. Such a run's `summary.json` still has the losses of its best.
