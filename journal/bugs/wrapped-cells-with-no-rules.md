# Births and numbers stayed real in a PDF's table with no rules (KS4)

**Found by** the benchmark of forms. "17 September 2011" under "Date of birth", and a social security number, stayed whole if their cells wrapped. Their lines were also read out of order.

**Cause.** Only a ruled table had its cells put together. In any other, a cell's later lines were rows of their own.

**Fix.** A word processor draws one whole cell after another. `formats/pdf_unruled.py` finds such rows, of three columns or more, and gives their table the rules that it lacks if a cell wraps. The ruled tables' code does the rest. Searching every joining of the pieces was not built, since the text would have stayed out of order.

On the 28 forms and seven more, printed with no rules, misses fell from 6 to 1 and harmed values from 10 to 5. That count overlooks a value that stays real over several lines, as four more had.

**Tests.** In `test_cells.py`: `test_a_wrapped_cell_with_no_rules_is_whole_under_its_heading` and `test_no_piece_stays_of_what_is_too_wide_for_a_cell_with_no_rules`.

**Still open.** A table that is drawn line by line, or has two columns. The miss that is left has seven labels in one cell, beside values that wrap.

**Cost.** Such a table is read otherwise than by 0.5.0, so a reread teaches its rows as corrected.
