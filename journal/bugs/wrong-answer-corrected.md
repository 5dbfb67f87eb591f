# A reread mistook which of several equal answers was corrected

**Found by** the third independent test of the offices, twice. In 40 chats the first "Yes" was corrected to "No": no corrected answer was added, and the 38 unchanged "No"s were added again. That came with [an earlier fix](edited-chat-learnt-twice.md). In 20 forms with two "Yes" lines the first was corrected: it stayed, and the second was erased.

**Cause.** Equal answers and equal short lines were told apart only by their order, which a correction changes.

**Fix.** Each is known by what it answers. A chat's answer is unchanged if its exchange is, or if it stands under a new question and an equal one lost its question. A short line takes the number that it had under the same line before (`Settings` in `records/repeats.py`). Putting the line above into its digest was rejected, since an edit would then teach the next line again. Both first cases hold.

**Tests.** `tests/records/pseudonyms/test_corrections.py`.

**Cost.** In the snapshot's manifest, 14 bytes for an answer and 10 for a short line. A short line still stays while another document of its file has it.

**Retest.** The fix left gaps, and [versions](short-lines-had-no-history.md) have replaced its part for prose.
