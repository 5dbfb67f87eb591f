# A line that two different passages share is cut out of one

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. Two different clauses in capitals, each wrapped over four lines, share the line "SHALL NOT BE LIABLE FOR ANY LOSS OR DAMAGE THAT IS". One was learnt without it. Of two Word tables with the same headings and other figures, one lost its row of headings. No file was named.

**Promise.** `docs/pseudonyms.md`: only a paragraph that the prose has already had is dropped.

**Cause.** `_is_wrapped`, in `records/repeats.py:122`, takes each line for a paragraph if there are four and none starts in lower case. Such a line of 40 characters is dropped as a repeat.

**Control.** In sentence case, and with shorter headings, all was learnt. Commit 74d567d read the same files rightly.

**Fix.** A passage in capitals counts as wrapped, and a table's row may recur. It costs nothing, and has had no independent retest.

**Test.** `test_a_wrapped_sentence_in_capitals_keeps_a_line_that_another_shares` and `test_each_table_keeps_its_headings` in `tests/records/pseudonyms/test_ordinary_text.py`.
