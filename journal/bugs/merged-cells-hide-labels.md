# Merged cells let a date of birth and an account number through

**Found by** the independent retest of the offices. Where a row's borders did not line up with the heading's, a date stood under no heading. A wide label was too many tabs from its number.

**Cause.** [Each spanned place](table-columns-shift.md) of the grid had a tab, though a person sees no column there.

**Fix.** Neighbouring places are one column unless some row has a cell at both (`formats/columns.py`). A label may be any number of tabs from its value.

**Tests.** `test_cells_keep_their_columns_where_the_borders_of_rows_do_not_line_up`, and a new case of `test_identifiers_go_and_the_words_around_them_stay`.

**Open.** The next retest found that the fix moves a wide note under the next heading, since places are joined whatever the cells' widths. Its test is `test_a_wide_note_does_not_move_under_the_next_heading`.

**What failed.** Giving such a cell a column of its own passed that test, but a birth in a cell that was merged with the next, in a row whose border had been dragged, then stayed. The two have the same grid, and anydoc gives no widths. A lost date is better than a birth that stays: `test_a_merged_birth_stays_under_its_heading_where_a_border_was_dragged`.
