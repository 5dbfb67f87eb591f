# Line numbers beside a pleading's caption are learnt

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. A PDF page has 14 numbered lines: a firm's address, the court, the parties and the title. All 14 numbers were learnt, as in "9 Plaintiff," and "10 v.".

**Promise.** `docs/formats.md`: line numbers are dropped.

**Cause.** `_number_clauses`, in `records/formats/pdf_layout.py:183`, takes the numbers for clauses' if four in five lines start with a capital.

**Control.** With the lines in lower case, none was learnt. Commit 74d567d read the same files rightly.

**Still open.** No fix was tried, for lack of time. Compare the column with those of the file's other pages, since line numbers start again on each.

**Test.** `test_line_numbers_beside_a_caption_are_dropped` in `tests/records/test_learnt_by_mistake.py`, expected to fail.
