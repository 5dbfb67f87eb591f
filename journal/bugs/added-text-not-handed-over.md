# Text that a reread added was missing from the model that was handed over

**Found by** the second independent test of the offices. Four offices finished a job on prose, added questions and answers, and reread. The fetched model answered 0%, and the last checkpoint 100%. With another seed the job ended as diverged.

**Cause.** Nothing was held out of added text. Scores saw what it cost the prose and never its gain, so the checkpoint from before it was the best.

**Fix.** Up to 5% of added text joins the held-out text. The servers already forget an office's scores at a reread, and score their start again. Under 20 documents of one size give nothing, so a few new notes are all learnt. The first case's fetched model now answers 100%, with both seeds, in one run each.

**Test.** `test_a_share_of_much_added_text_is_held_out_too`.

**Cost.** That share is not learnt.

**A few long documents** still gave none, since only whole ones were held out. Now the first sequences of the added text make up its share. They must be the first: lines are erased by their place in a document's tokens, and held-out text comes earlier in the file. Text of under 20 sequences still gives none, and other offices never score it. So if the best lacks added text that a later checkpoint has, a rise counts only beyond 0.15 nats.

Tests: `test_a_few_long_added_documents_count_in_the_scores` and `test_a_slight_rise_does_not_give_up_text_that_a_reread_added`. On the real programs, two offices added three long files of another kind to a finished job. It had ended as diverged, with an export at 7.33 on such text. Now it is complete, at 3.09, while the older text went from 1.93 to 2.30. At twenty times the rate the older text was forgotten, and the job diverged before the fix and after. One run each.

The cost: a document may be partly held out, which flatters its score a little, and such a job may hand over a model up to 0.15 nats past its best.
