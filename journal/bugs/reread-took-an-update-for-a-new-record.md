# A reread took an updated record for a new one

**Found by** the independent retest of the offices. After a new note and status under a kept heading, its unchanged lines were erased and taught again without that heading. In a JSONL file a mended typo and one added line did the same.

**Cause.** Any line that occurred once counted as [a replaced name](reread-replaced-records.md), and records were compared line by line from the top.

**Fix.** A name counts only if a whole record's length lies between it and the next kept line of its own. That length is the usual distance between two uses of a label. Lines below an insertion are compared from the end. In the retest's random edits of a note and an answer, 15 to 48 of 150 went wrong in four layouts, and none does now.

**Tests.** `test_a_new_note_and_status_under_a_kept_heading_do_not_make_a_record_new` and `test_a_mended_note_with_one_more_line_is_no_new_record`.

**Cost.** A replaced record that is shorter than most is taken for an edit. In registers of two to six records with each answer on its question's line, 68 of 150 replacements pair some line wrongly, against 60. In four other layouts it is 41 to 43, as before.

**A regression,** found by the next retest: a new last record took over the removed one's questions if records open with a fixed heading. The next record's heading made up the length, and the last has none. At a document's end, the lines above its first name now count. Under a title it is still open, since the title reads as that name. Test of both: `test_a_new_last_record_under_a_fixed_heading_is_taught_whole`.
