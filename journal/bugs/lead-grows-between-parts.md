# Small offices ran ahead whenever a large one took up its next part

Found by a test of the data plan, which failed in one of ten seeds.

**Cause.** An office's lead is scaled by its work over the largest office's. Between two parts the largest is in no tally, so a small one got the whole lead.

**Fix.** An office that is between parts still counts as the largest. It costs the small ones that head start.

**Test.** `test_the_others_keep_their_share_from_the_first_part_on`, in `tests/protocol/test_pending_text.py`.
