# A reread took a new record for an edit of a removed one

**Found by** the independent retest of files and rereads. When one client's record took another's place in a register or a JSONL file, only the new name and the answers that differed were taught, without their questions. The removed client's other lines stayed.

**Cause.** Records share their labels, so the smallest edit always kept them.

**Fix.** A line that only one version has, such as a name, tells records apart. If it is replaced and another line differs too, the record is new. In a register that holds from the name to the next line that both versions have once, for up to 64 lines a new name, so that a log is not taught again for a new title. In a JSONL file it holds if none of the old document's own lines is left.

Random edits of registers showed a second fault. A name under a label, as in "Name: / Venn", was erased and taught again whenever the record above it moved, came or went, since that record carried the label. A name now takes its label along.

Histories out of 100 in which a new record kept a removed one's lines, with six questions to a record:

| | before | after |
|---|---|---|
| A register, one record replaced | 100 | 2 |
| JSONL, one record replaced | 100 | 2 |
| JSONL, two dropped and two added | 100 | 3 |

With each answer on its question's line, 8, 8 and 18 are left.

**Tests.** In `tests/records/pseudonyms/test_random_edits.py`: `test_replaced_records_go_whole_and_come_whole` and `test_a_name_under_a_label_stays_when_the_record_above_it_changes`. That file's oracle also held for 4,000 seeds on the versions alone.

**What failed.** Dropping every line below the name taught a single form's labels again, in 145 of 2,000 seeds. Only lines that recur in the document are dropped now. Taking any unique answer for a name made a record new after two corrections, in 2.3% of small registers. An answer now counts only under the label that opens a record.

**Cost.** A record whose name and an answer are corrected at once has its short lines taught again. So has a register whose names all change.

**Still open.** A new record that differs only in its name is, byte for byte, a corrected name. One with no line of its own is a corrected answer. No rule on the text can tell those apart: `test_a_record_without_a_name_that_replaces_another_is_taught_whole`.
