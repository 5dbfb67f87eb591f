# One pause could excuse a later hung pass

**Found by** the independent retest of credentials and links, as a lead. A server was paused for 12 s, and later its passes hung. In one run it had not started again after 120 s. In the next it had.

**Cause,** by reading. A pass may take 20 times as long as the longest before it. One that spanned the pause counted, which made the limit four minutes for good.

**Fix.** The longest fades by a tenth with each pass of its kind.

**Test.** `test_a_pass_that_spanned_a_pause_excuses_no_later_hang` gave 241 s before, and gives 21. The first case depends on chance, so a pass of it shows little.

**Cost.** A server whose passes were once slow, then quick, and then take over 20 s again starts itself again.
