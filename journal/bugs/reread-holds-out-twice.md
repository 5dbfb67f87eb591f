# A reread during preparation held out a second share

**Found by** the independent test of the offices. Of 400 documents, 33 were held out in place of 20.

**Cause.** The first part holds out for all the parts. A reread drew again from those that were still owed.

**Fix.** Only text that was never read before is drawn from.

**Test.** `test_a_reread_in_mid_preparation_holds_out_no_second_share`.
