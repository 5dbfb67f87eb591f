# Text that a reread added was missing from the model that was handed over

**Found by** the second independent test of the offices. Four offices finished a job on prose, added questions and answers, and reread. The fetched model answered 0%, and the last checkpoint 100%. With another seed the job ended as diverged.

**Cause.** Nothing was held out of added text. Scores saw what it cost the prose and never its gain, so the checkpoint from before it was the best.

**Fix.** Up to 5% of added text joins the held-out text. The servers already forget an office's scores at a reread, and score their start again. Under 20 documents of one size give nothing, so a few new notes are all learnt. The first case's fetched model now answers 100%, with both seeds, in one run each.

**Test.** `test_a_share_of_much_added_text_is_held_out_too`.

**Cost.** That share is not learnt.

**Still open.** Text that comes as a few long documents gives none, and is still judged only by what it costs the rest (`test_a_few_long_added_documents_count_in_the_scores`, expected to fail). Holding one of them out would keep much of the addition from the model. Left to try: hold out part of a document.
