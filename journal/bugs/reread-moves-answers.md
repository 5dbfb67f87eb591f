# A status that passed to another record took its neighbours along

**Found by** the independent test of the offices. One matter went from "Open" to "Stayed", and the next from "Stayed" to "Settled". Six unchanged lines were erased and taught again. It came with [anchors](reread-broke-up-moved-records.md).

**Cause.** "Stayed" stood once in each version, under "Status:" both times, so it was an anchor and carried the lines below it.

**Fix.** An answer is no anchor if the anchors on both sides of it have changed. The exception is a label that names records, which shows as two anchors in a row under it. Of 100 random registers with two statuses updated, 7 went wrong before and none does now.

**Test.** `test_an_answer_that_passes_to_another_record_takes_no_lines_along`.

**Neighbours.** If an answer is edited while the record below is added or removed, equal lines of the two could change places, in 11% and 8% of the finder's small registers. Matching a stretch's common end first was one cause, and is now done only to divide long stretches (`test_a_record_that_is_added_below_a_corrected_one_is_taught_whole`). That leaves 4% and 3%, where the neighbour has the very answer that was changed, so that the wrong reading is the smaller edit. `test_a_record_that_is_added_with_the_old_answers_of_the_one_above_is_taught_whole` is expected to fail.

**What failed.** Making that exception only for the anchor just above broke 14 of 100 sorted registers in which some records have a note.
