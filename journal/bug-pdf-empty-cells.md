# A PDF's table loses its empty cells

**Found by** the independent test of the offices, as a lead. The reader gives "Insured X" whether the cross stands under "Yes" or under "No", and does not name the file.

**Cause.** `records/formats/pdf_layout.py` joins a row's words with spaces, and keeps no columns.

**Still open,** and no fix has been tried. One would match each cell to the heading above it and write tabs, as the other readers do. That changes the text of every PDF table.

**Test.** `test_a_cross_under_yes_differs_from_one_under_no`, expected to fail.
