# A file that was left out and put back had its short answers taught twice

**Found by** the independent test of offices. With `max_epochs = 1`, an office excluded a file of chats, took the pattern out, and reread. All 12 short answers that it had taught were taught again, though it was told that such text waits.

**Cause.** A short answer or line that comes back is taught again, since an edit may have taught another in its place. An exclusion was taken for such an edit.

**Fix.** A snapshot's contents note the pieces that went with an excluded file (`shut`). Those wait however short they are, unless their question has had another answer since.

**Test.** `test_short_text_that_is_left_out_and_put_back_is_not_taught_twice`.

**Cost.** One more set of digests in the snapshot, which earlier releases pass over. A short line of prose that was left out, contradicted by another file and put back waits for the next job.
