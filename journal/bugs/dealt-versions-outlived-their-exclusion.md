# A run taught the lines that two excluded versions shared

**Found by** the independent retest of dealt text. Two versions of a letter were excluded one after the other, and all 20 shared lines stayed.

**Cause.** The first withdrawal cut a line out of each paragraph. What was left had digests that no file ever held, so no exclusion could name them.

**Fix.** `dealt/cut/` keeps the digests that each line of a cut document was dealt with. A line stays only while a file holds one of them.

**Test.** `test_the_lines_that_versions_share_go_with_the_last_of_them`.
