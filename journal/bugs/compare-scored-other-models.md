# `compare` scored other models than it left

**Found by** the independent test of the trained model. Runs that passed their best handed that over, while the gains were the last checkpoints'. The summary also left out offices whose loss was 0.

**Cause.** `compare` ended each curve at the last checkpoint. The summary took 0 for no score.

**Fix.** Each curve ends at the checkpoint that `hand_over` stored in the commit, and a note says when that is not the last. The summary tests for `None`.

**Test.** `test_a_comparison_from_start_to_export` and `test_a_summary_counts_an_office_whose_loss_fell_to_nothing`.

**Cost.** Both runs train on equal tokens, but the two models may be from different points. Later checkpoints are not plotted.
