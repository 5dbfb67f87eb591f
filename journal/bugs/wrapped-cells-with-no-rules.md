# Births and numbers stayed real in a PDF's table with no rules (KS4)

**Found by** the benchmark of forms. "17 September 2011" under "Date of birth", and a social security number, stayed whole if their cells wrapped. Their lines were also read out of order.

**Cause.** Only a ruled table had its cells put together. In any other, a cell's later lines were rows of their own.

**Fix.** A word processor draws one whole cell after another. `formats/pdf_unruled.py` finds such rows, of three columns or more, and gives their table the rules that it lacks if a cell wraps. The ruled tables' code does the rest. Searching every joining of the pieces was not built, since the text would have stayed out of order.

On the 28 forms and seven more, printed with no rules, misses fell from 6 to 1 and harmed values from 10 to 5. That count overlooks a value that stays real over several lines, as four more had.

**Tests.** In `test_cells.py`: `test_a_wrapped_cell_with_no_rules_is_whole_under_its_heading` and `test_no_piece_stays_of_what_is_too_wide_for_a_cell_with_no_rules`.

**Left open at first.** A table that is drawn line by line, or has two columns. The miss that is left has seven labels in one cell, beside values that wrap.

**Cost.** Such a table is read otherwise than by 0.5.0, so a reread teaches its rows as corrected.

## Two columns, and line by line

**Found by** fifteen small tables that were written for it, of which seven left a piece of a birth or a number real, and by an independent test's table whose cells stand in the middle of their rows.

**Fix.** A broken date or number, such as "17 September" over "1911" or "512-44-" over "9087", is proof enough of a table of two columns. In one that is drawn line by line, it joins its line to the row above, whose words then get the order of cell after cell. A cell may also begin above or below its neighbour. None of the sixteen leaks now, and the 28 forms have no miss and five harmed values, as before.

**Tests.** In `test_pdf.py`: `test_a_broken_value_is_whole_however_its_table_is_drawn`, `test_the_figures_of_two_rows_are_no_broken_value` and `test_cells_may_stand_in_the_middle_of_their_row`.

**No cure.** "7302661" over "845" in a table that is drawn line by line is also two rows' values. Joining those would misread ledgers.

**The independent test of that** found a form whose last value wraps taken for one whose values are pushed down, so that 7 of 12 births left their labels and stayed real. That now needs a value that wraps above the last label, and two lines that end in colons are two labels. A cell whose lines stand between its neighbours' is no list of entries. In its 80 other tables, real births had fallen from 72 to about 17. Among those left are two columns that Chromium prints under a wrapped "Date of birth". That heading now counts as a broken value too, which was tried on drawn tables and not on Chromium's.
