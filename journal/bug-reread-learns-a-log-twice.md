# A reread taught a whole log again

**Found by** the independent test of the offices. A Word log of 100 entries with no full stops gained one, and all 101 were added.

**Cause.** A passage ends at a sentence's end or a blank line, so the log was one passage.

**Fix.** A reread adds and erases lines. A line stays if it or its passage is still in the folder, so wrapping a paragraph anew still changes nothing. Ending a passage before every capital was rejected: a quotation that is wrapped differently would no longer be a repeat. The last line after a greeting now also counts as a paragraph of its own.

**Tests.** `test_a_log_with_no_full_stops_gains_and_loses_single_lines`, `test_a_paragraph_is_a_repeat_after_any_greeting`.

**Cost.** One word changed in a hard-wrapped paragraph adds that line without the rest of its sentence.

**Retest.** The rule for a greeting also cut the last line off a wrapped sentence, so the lines before must now be short (`test_a_wrapped_sentence_keeps_a_last_line_that_another_has_too`). Lines under 40 characters are known by their file's name, so an edit after a rename added them again. A file now keeps its first name.
 A new "No" in a transcript was dropped as seen, so lines that may recur are now numbered (`test_a_new_line_is_added_though_its_file_has_one_like_it`). A log that was saved under two names was learnt twice, so four lines or more with no lower-case start are paragraphs (`test_a_log_that_was_saved_twice_is_learnt_once`).

**Open.** A file that is renamed and edited between two rereads still has its short lines added again (`test_short_lines_are_not_learnt_again_after_a_rename_and_an_edit[False]`). Matching files by shared lines was rejected by argument, and not built: a new form would match a deleted one and lose its labels. Matching by long lines is left to try, but does not help a log that has none.
