# The wrong column was learnt in silence

**Found by** the independent test of the offices. Addresses in capitals were taken for prose, and so was a column of kinds of work if the notes began after row 200. "Questions, Answers" taught only the questions, and "Option A, Option B, Answer" a bare "B".

**Cause.** Only 200 rows were judged, a word in capitals counted as plain, and plurals and numbered options were not known.

**Fix.** About two million characters are judged. A chosen column is refused if it is in capitals and has few words such as "THE", or if it holds questions beside answers. The report then lists the columns.

**Tests.** `test_a_column_that_only_seems_the_one_of_prose_is_not_learnt` and the two after it, and `test_an_answer_is_not_learnt_without_its_options`.

**Cost.** Terse notes in capitals, and a table whose second column of prose starts late, now need `--column`. The longer look was not timed.

**Still open,** with expected failures in that file and no fix tried. A row with an unquoted comma and no last cell has the cells of a sound one. `NULL` and `#N/A` can be real answers about a database or a spreadsheet.

**Regression, left open,** found by the independent retest of the readers. One late remark in a second column refuses the table, and a reread then keeps its deleted notes. It has the very shape of notes that start late, so undoing the longer look would again teach the wrong column in silence. The refusal is named, and `--column` cures it. `test_notes_are_read_in_spite_of_one_remark_or_of_tabs` is expected to fail.
