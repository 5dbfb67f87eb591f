# A reread taught a whole log again

**Found by** the independent test of the offices. A Word log of 100 entries with no full stops gained one, and all 101 were added.

**Cause.** A passage ends at a sentence's end or a blank line, so the log was one passage.

**Fix.** A reread adds and erases lines. A line stays if it or its passage is still in the folder, so wrapping a paragraph anew still changes nothing. Ending a passage before every capital was rejected: a quotation that is wrapped differently would no longer be a repeat. The last line after a greeting now also counts as a paragraph of its own.

**Tests.** `test_a_log_with_no_full_stops_gains_and_loses_single_lines`, `test_a_paragraph_is_a_repeat_after_any_greeting`.

**Cost.** One word changed in a hard-wrapped paragraph adds that line without the rest of its sentence.
