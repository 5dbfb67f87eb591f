# An exclusion during a round crashed the client at every start

**Found by** the independent test of the office, in 0.5.0: an `IndexError` at three starts of three, after 100 of 1,500 chats were excluded.

**Cause.** A lesson named each chat by its place in the snapshot. A withdrawal closes the gap in a row, so a place then named nothing, or a longer chat that did not fit.

**Fix.** A lesson names a chat by the digest of its tokens, and sends it only while it is there and vouched for. A lesson that 0.5.0 stored therefore sends nothing more.

**Test.** `test_a_lesson_keeps_its_chats_when_a_withdrawal_moves_them`.

**Cost.** One hash for each chat when a snapshot is opened.
