# A table's cells stood under the wrong headings

**Found by** the independent test of the offices. In a web page or an e-mail, a row with an empty first cell moved left. So 900 stood under the other party, and a column of birth dates was not replaced. A cell that spans columns or rows did the same, in word processors' files too.

**Cause.** Only a cell with text before or in it was given a tab.

**Fix.** Each empty or spanned place has its tab.

**Test.** `test_cells_keep_their_columns_beside_empty_and_spanning_ones`.

**Cost.** Text that an e-mail lays out beside an empty cell now starts with a tab.
