# Prose and answers beside a note vanished unnamed

**Found by** the independent test of offices. A field called `text`, or `--column Notes`, dropped a row's answer and its other prose, and the report said nothing.

**Cause.** Unread fields were sought only beside chats.

**Fix.** Beside a note, each unread field with prose or an answer is named. Letting known names beat `--column` was rejected, since an office may choose a column to keep the others out.

**Test.** `test_prose_and_answers_beside_a_note_are_named`.

**Cost.** One more line in such reports. No setting reads both kinds of table if they share a heading.
