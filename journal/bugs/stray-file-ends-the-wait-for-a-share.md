# One stray file ended the wait for a share

**Found by** the independent test of offices. A note was saved under a mount point while its share was down. The next job was complete with none of the share's 30 notes.

**Cause.** A folder counted as mounted if any listed file under it was there, and the first reading had listed the stray.

**Fix.** The listing has the `strays` that it found while a mount was down, and they prove nothing.

**Test.** `test_a_note_under_a_bare_mount_point_is_not_taken_for_its_share`.

**If `--data` is itself the share,** a new job still took the stray for all of its text, since the record of shares left the top folder out. It is now a share like any other, as long as its path is the same. Test: `test_a_new_job_awaits_a_whole_share_that_has_a_stray_note`.

**Cost.** An office that puts a plain folder of wholly other files at its old share's path waits, until it gives another path and `--reread`. A share that only 0.5.0 has seen is not known as the top folder.

**A stray with the name of one of the share's files** still ended the wait, as the independent test of that fix showed. A plain folder now takes a share's place only if it has most of its files. Comparing sizes was tried first, but the record of shares has none. One that keeps under half of them waits, as above.
