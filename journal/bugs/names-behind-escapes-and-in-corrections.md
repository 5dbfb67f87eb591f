# Names and births stayed real in JSON and in corrections (S5, W13)

**Found by** the independent test of offices, and a trial of public bug reports. Listed names stayed real in a tool's reply, births in a correction or after reasoning, and a newly listed name at a sequence's end. A correction of "Amber" became a person. Rated copies of test answers were taught, and held-out pairs had taught answers.

**Cause.** Each rule had its own way through a chat. They searched JSON with its escapes, took the string before for the question, and knew nothing of a pair's better side.

**Fix.** `exchanges.py` has the one view: each side of each answer with its question. Labels, families, test copies and the search for names use it. `document.strings` gives a quoted string with escapes decoded, by itself, and writes it again only if it has changed. Decoding whole objects was rejected, since it would change how every JSON answer is spaced. The search for a new name drops the token that a sequence repeats.

Its independent check found JSON that is cut short, or stands in a note, still unsearched. So the search also reads each escape as what it stands for, at its own length (`cells.Layout`). There `\n` before a small letter is left, since it may be part of a path.

**Test.** `test_one_view.py`, `test_a_label_stays_as_a_correction`, `test_a_chat_that_is_rated`.

**Cost.** The same files can give other pseudonyms and other held-out pairs than under 0.5.0, so a snapshot that is lost across the upgrade may need `--reread`.
