# A move into an excluded folder passed for a save (KS2)

**Found by** the independent tests of offices. A file that was saved, moved and replaced within a second was still taught, and so was one that went below a closed folder that cannot be listed. The opposite guess spent one of a job's 500 rereads on each save.

**Cause.** Saves were told from moves by clocks, names and backups, and some leave the same traces.

**Fix and cost.** See [one rule for withdrawing text](../one-rule-of-withdrawal.md).

**Tests.** In `test_changing_folders.py`: `test_a_file_that_is_saved_moved_and_replaced_in_one_tick_is_withdrawn`, `test_a_move_into_an_excluded_folder_that_cannot_be_listed_withdraws` and `test_withdrawals_use_up_no_rereads_and_can_each_be_undone`.
