# A reread taught a whole log again

**Found by** the independent test of the offices. A Word log of 100 entries with no full stops gained one, and all 101 were added.

**Cause.** A passage ends at a sentence's end or a blank line, so the log was one passage.

**Fix.** A reread adds and erases lines. A line stays if it or its passage is still in the folder, so wrapping a paragraph anew still changes nothing. Ending a passage before every capital was rejected: a quotation that is wrapped differently would no longer be a repeat. The last line after a greeting now also counts as a paragraph of its own.

**Tests.** `test_a_log_with_no_full_stops_gains_and_loses_single_lines`, `test_a_paragraph_is_a_repeat_after_any_greeting`.

**Cost.** One word changed in a hard-wrapped paragraph adds that line without the rest of its sentence.

**Retest.** The rule for a greeting also cut the last line off a wrapped sentence, so the lines before must now be short (`test_a_wrapped_sentence_keeps_a_last_line_that_another_has_too`). Lines under 40 characters are known by their file's name, so an edit after a rename added them again. A file now keeps its first name.
 A new "No" in a transcript was dropped as seen, so lines that may recur are now numbered (`test_a_new_line_is_added_though_its_file_has_one_like_it`). A log that was saved under two names was learnt twice, so four lines or more with no lower-case start are paragraphs (`test_a_log_that_was_saved_twice_is_learnt_once`).

**Renamed and edited at once.** Such a file was taken for a new one, so its short lines were added again. A short line's digest now ends with that of its file's name, so lines can be compared without it. `Contents.follow_edits` gives a new file the name of a lost one if it keeps two thirds of its lines, and over half of those that no other file had. The second condition keeps a new form from matching a deleted one. Tests: `test_short_lines_are_not_learnt_again_after_a_rename_and_an_edit`, and `test_a_renamed_file_is_known_by_its_lines_and_a_new_form_is_not`, with rotated logs and swapped names.

It costs 8 bytes for each digest of a short line. Release 0.1.0 stored no digests. A file that is renamed and loses over a third of its lines counts as another, and so does one with no line of its own. An office's only copy of a form, if two thirds of it are labels, is taken to have been edited when another replaces it: its labels then stay where they were.
