# A filter's arrows kept deleted rows

**Found by** the independent retest of the offices. In a workbook with arrows, no filter and one row hidden by hand, `--reread` never withdrew anything.

**Cause.** Any hidden row within a filter's range counted as [filtered](reread-erases-unread-parts.md).

**Fix.** It counts only if the filter has criteria.

**Tests.** `test_rows_that_are_hidden_by_hand_go_though_their_table_has_a_filters_arrows`.
