# Text was given up though a kept file held it

**Found by** the independent test of the offices. Eight files were archived on a share. While that was down, a sealed note was saved, and seven of them were never learnt.
A restart during preparation lost such files too. And excluding an inbox lost all that the kept replies quoted of it.

**Cause.** A share out of sight was taken to hold only what it held at the reading. A quoted message is credited to its original alone.

**Fix.** Text whose file has gone stays owed while any share is out of sight, and is taught if a kept file turns out to have it. Withdrawn mail is sought again by the rest of the reading, which sees the quotations without their original.

**Tests.** `test_a_file_that_moved_to_a_share_outlives_a_doubt_in_an_outage_and_can_be_excluded` and the two after it.

**Cost.** Such an office is not done until the share is back or excluded. Excluding mail costs one more reading of the folder, and a quotation that is laid out otherwise may be learnt after its original was.
