# Deadlines still become dates of birth

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. A Word file has a table with a "Date of birth" column, a paragraph, and a second table headed "Step" and "Deadline". The second table's dates became random ones from decades ago. So did "Notice served, 4 May 2021" below a row "Proof of identity, Birth certificate", and the deadline in the answer to "Do I have to put my date of birth on the appeal form?" or "Can the hearing be moved, as it falls on my birthday?". Five of five dates changed.

**Promise.** `docs/pseudonyms.md`: all other dates stay.

**Cause.** `records/pseudonyms/patterns.py:174` keeps a birth column until a blank line, which a Word file's text did not have even with empty paragraphs. It takes any cell with "birth" for a heading. `ASKS_BIRTH`, at line 110, takes any question that mentions a date of birth or a birthday in its last 40 characters.

**Control.** With other words in place of those about birth, all stayed. Commit 74d567d read the same files rightly.

**Fix.** A heading must end in the label, a row with no digits after prose begins a new table, and a question must ask for the date. It costs nothing, and has had no independent retest.

**Test.** `test_a_deadline_after_a_mention_of_birth_stays` in `tests/records/pseudonyms/test_ordinary_text.py`.
