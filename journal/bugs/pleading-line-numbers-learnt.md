# Line numbers beside a pleading's caption are learnt

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. A PDF page has 14 numbered lines: a firm's address, the court, the parties and the title. All 14 numbers were learnt, as in "9 Plaintiff," and "10 v.".

**Promise.** `docs/formats.md`: line numbers are dropped.

**Cause, before the fix.** `_number_clauses`, in `records/formats/pdf_layout.py`, takes the numbers for clauses' if four in five lines start with a capital.

**Control.** With the lines in lower case, none was learnt. Commit 74d567d read the same files rightly.

**Fix.** Numbers count lines if one of them stands beside a lone "v.", "vs.", "versus" or "-against-", which could be no item of a list. The first case now passes. No format changes, and speed was not measured.

A lone "In re" or "In the Matter of" now does the same, and so does a party in capitals and a comma above a lone role, such as "Debtor.". No other file of the earlier tests changed.

**Still open.** A page of capitals with no caption, such as a list of addresses, is letter for letter a numbered list (`test_a_numbered_list_of_parties_and_cases_keeps_its_numbers`). It keeps its numbers, unless another page has line numbers in the same places.

**Test.** `test_line_numbers_beside_a_caption_are_dropped` in `tests/records/test_learnt_by_mistake.py`. Only its case for what is still open is expected to fail.
