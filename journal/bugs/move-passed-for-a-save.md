# A move into an excluded folder passed for a save (KS2)

**Found by** the independent tests of offices. A file that was saved, moved and replaced within a second was still taught, and so was one that went below a closed folder that cannot be listed. The opposite guess spent one of a job's 500 rereads on each save.

**Cause.** Saves were told from moves by clocks, names and backups, and some leave the same traces.

**Fix and cost.** See [one rule for withdrawing text](../one-rule-of-withdrawal.md).

**Tests.** In `test_changing_folders.py`: `test_a_file_that_is_saved_moved_and_replaced_in_one_tick_is_withdrawn`, `test_a_move_into_an_excluded_folder_that_cannot_be_listed_withdraws` and `test_withdrawals_use_up_no_rereads_and_can_each_be_undone`.

**The independent test of that fix** found two moves that were still taught, and one needless withdrawal.

| case | fix | test |
|---|---|---|
| `diary.txt` became `SEALED/diary.txt.2026`, and a new diary was begun | An equal size and time count under any suffix | `test_a_file_that_is_rotated_into_an_excluded_folder_is_withdrawn` |
| The excluded folder was a link to where the client may not go | It counts as one that cannot be listed | `test_a_move_through_an_excluded_link_that_cannot_be_followed_withdraws` |
| Beside such a folder, a saved file was unreadable for 5 s, and lost its text. The fix had caused this | What has taken a file's place is judged once it can be read | `test_a_saved_file_that_cannot_be_read_for_a_while_is_not_withdrawn` |

So an editor's backup that a pattern excludes now withdraws the lines that only it still has.
