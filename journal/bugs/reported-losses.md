# Reported losses misled

**Found by** the first independent tests of whole jobs, and that of the operator's tools. This is about the curve and `status`, not the dealing of copies.

**What was left.** The [curve](../absent-offices.md#the-loss-curve) and the loss under `adapter = "full"` had been mended. `status` still showed the last score, even the base's, beside a newer checkpoint.

**Fix.** `loss_after` is of the checkpoint that the status names, or is empty. While a job runs, the table says which checkpoint its loss is of.

The curve's middle points were [mended later](curve-weighs-offices-unevenly.md). A diverged job's figure is now its best checkpoint's own score. After `epochs` was lowered, `status` could say "404 of 202": the totals now count what was saved beyond them (`test_the_totals_keep_what_was_saved_before_the_epochs_were_lowered`).

**Tests.** `test_a_loss_is_never_shown_as_that_of_a_newer_checkpoint`, `test_the_reported_loss_is_the_exports_in_stock_transformers`, `test_the_curve_does_not_move_when_offices_come_and_go` and `test_a_long_curve_stays_evenly_spread`. The first case shows a dash.

**Cost.** In `status --json`, `loss_after` is mostly null while a job runs. `losses` has every score.
