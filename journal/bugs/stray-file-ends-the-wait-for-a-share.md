# One stray file ended the wait for a share

**Found by** the independent test of offices. A note was saved under a mount point while its share was down. The next job was complete with none of the share's 30 notes.

**Cause.** A folder counted as mounted if any listed file under it was there, and the first reading had listed the stray.

**Fix.** The listing has the `strays` that it found while a mount was down, and they prove nothing.

**Test.** `test_a_note_under_a_bare_mount_point_is_not_taken_for_its_share`.

**Still open.** If `--data` is itself the share, a new job takes the stray for all of its text.
