# A status that passed to another record took its neighbours along

**Found by** the independent test of the offices. One matter went from "Open" to "Stayed", and the next from "Stayed" to "Settled". Six unchanged lines were erased and taught again. It came with [anchors](bug-reread-broke-up-moved-records.md).

**Cause.** "Stayed" stood once in each version, under "Status:" both times, so it was an anchor and carried the lines below it.

**Fix.** An answer is no anchor if the anchors on both sides of it have changed. The exception is a label that names records, which shows as two anchors in a row under it. Of 100 random registers with two statuses updated, 7 went wrong before and none does now.

**Test.** `test_an_answer_that_passes_to_another_record_takes_no_lines_along`.

**What failed.** Making that exception only for the anchor just above broke 14 of 100 sorted registers in which some records have a note.
