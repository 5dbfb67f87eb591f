# Ordinary dates were replaced as dates of birth

**Found by** the independent retest of the offices. It took those of a chronology under "Child Born", of lines under "DOB Unknown", of prose after a table, and of the cell or clause after a birth. In a row with one two-digit year, the real birth stayed.

**Cause.** [The rules for tables and lists](birth-dates-kept.md) had too few ways to end, and a short year sorted first.

**Fix.** A table ends at a date after a preposition, or at one that opens a line where births are not the first column. "DOB Unknown" and "Born Of" head no column. A list ends at a date that opens a clause, or at the end of a cell that holds its label. Short years go as well as the earliest long one.

This went too far, and was [narrowed](later-births-kept.md).

**Tests.** `test_a_chronology_is_no_column_of_births`, and new cases of `test_identifiers_go_and_the_words_around_them_stay` and `test_authorities_dates_and_sums_stay`.

**Still open.** With cells joined by spaces nothing shows a date's column, so doubt counts as a birth: `test_a_date_beside_a_missing_date_of_birth_stays`. The first date after "Born" goes too.
