# A PDF's table loses its empty cells

**Found by** the independent test of the offices, as a lead. The reader gives "Insured X" whether the cross stands under "Yes" or under "No", and does not name the file.

**Cause.** `records/formats/pdf_layout.py` joined a row's words with spaces, and kept no columns.

**Fix.** `pdf_tables.py` matches each cell to the heading that it overlaps, or columns to headings in order where there are as many of each. Only a table with an empty cell before a full one gets tabs, so only white space changes.

Of 30 such tables that LibreOffice and Chromium printed, with five alignments, 25 came out right and the rest as before. The earlier tests' files did not change. In 13 manuals, 63 of 21,000 lines gained tabs, some in listings of code.

**Tests.** `test_a_cross_under_yes_differs_from_one_under_no` and `test_a_cell_after_an_empty_one_stands_under_its_heading`.

**Still open.** A sum between two headings may be the left one's, set to the right, or the right one's, set to the left. Matching in order alone would put crosses under the wrong heading where the labels have none, so such a table keeps its spaces: `test_sums_that_stand_between_two_headings_keep_their_column`. So does a table of births, since with tabs a birth in a row that was not placed would stay.

**Regression,** found by the independent retest of the readers. The tabs parted "PIN", "Flat" or a street from its number, which then stayed real. A table now keeps its spaces if tabs would hide anything that the patterns find. Letting the patterns cross tabs would have replaced sums in every other format's tables.
The cost is that "Claim 900" loses its column again: `test_a_sum_after_a_label_keeps_its_column` is expected to fail.
A surname that is an ordinary word, such as Day, can still stay in a cell of its own where spaces had joined it to "Ms Hope". No fix was tried.
