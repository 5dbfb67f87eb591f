# Withdrawn mail makes an office wait for a share

**Found by** the independent retest of the fixes to quotations. A message was excluded in the first epoch while a share with other mail was down. The office stopped at that epoch's end until the share was back. 0.3.0 trains on, and loses what that mail quotes.

**Cause,** by reading. What the share's mail may quote is still to be prepared, and the first epoch waits for all such text.

**Open.** No fix was tried. Nothing is lost, and merely not waiting would lose the quoted text again. A cure needs the listing to keep digests of the sentences that each mail file says and quotes. A mere list of the files that quote anything would pass the test, and spare no real share.

**Test.** The expected failure of `test_an_exclusion_makes_no_office_wait_for_a_share`.
