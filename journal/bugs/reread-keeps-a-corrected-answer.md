# A reread went on teaching an answer that had been corrected (W12)

**Found by** the independent tests of offices and of the model. After a `correction` was added and reread, rounds drilled the old deadline, and the model gave it. A correction that was taken back was not taught back.

**Cause.** Bad ratings were a filter on new text, and never met what was stored.

**Fix.** No file counts as holding a plain answer that is rated bad (`Segment.struck`). So it is erased as deleted text is, comes back as that does, and leaves the record of what was learnt. While a file cannot be read, what was struck stays so.

**Test.** `test_a_reread_equals_a_first_reading`, a seeded machine of edits, ratings, exclusions, names and restarts. It found one more case: after a file of ratings was excluded, a reread saw no change. It has no rounds, and only short answers in chats of one turn.

**Cost.** The other answers of a longer chat are prepared again only if they were not yet learnt. A long answer that was learnt, struck and restored waits for the next job.
