# A CSV file was learnt as raw lines

**Found by** the independent test of the offices. With a heading such as "Matter No.", an empty first heading or no header, every column was taught, dates of birth too, and nothing was reported.

**Cause.** When no delimiter gave a header, the whole first line passed for the name of one column.

**Fix.** That reading is refused if a delimiter splits most rows alike. "No." may end a heading, and the first heading may be empty. A header such as "1st applicant" or "Notes:", or one whose last column has no name, is now refused and named.

**Tests.** The first three in `tests/records/test_tables_as_meant.py`.

**Regression,** found by the independent retest of the readers. One column was refused if most lines had a quotation that ends in a comma, or a tab. The first is read again: `test_one_column_may_have_a_comma_at_the_end_of_a_quotation`. The second cannot be told from a table with a title and no header, and stays refused: `test_notes_are_read_in_spite_of_one_remark_or_of_tabs` is expected to fail.
