# Withdrawals used up an office's rereads, and stopped it

**Found by** the independent test of the offices. Ordinary saves, while files arrived in an excluded folder, each made [a withdrawal](edited-note-taken-for-moved.md).

**Cause.** A withdrawal counts as a reread, and a job takes 500. The next was refused, and the client cannot start without it.

**Fix.** Beyond 500 a withdrawal is only counted, in `Rereads.overflow`. So the servers still drop that office's anchors, and refuse an older snapshot.

**Measured.** In the same case the client had exited at the 501st save. It now trains on after 520. Each save is still a withdrawal.

**Test.** `test_an_office_that_has_used_up_its_rereads_still_withdraws_and_trains`.

**Cost.** One trailing field. Such an office can add no text until the next job.
