# A ruined model was handed over with scoring off, or with nothing held out and the offices away

**Found by** the review of what the docs admit. At a rate of 3 with `train.held_out_batches = 0`, the job was complete and exported its model.

**Cause.** The [check on taught text](ruin-with-nothing-held-out.md) was turned off with the scoring, and no ending needed it.

**Fix.** A model goes out only once an office has compared it with the start, if any that taught it can. With scoring off, every office checks one taught micro-batch at an ending, and none before. An ending asks again after a fault, and waits for absent offices as it does for held-out scores.

**Weighed.** The trips' own losses, which would need no office at the end. Nobody has them: an office answers prose through a draft head of 2,048 rows, and a server only estimates the head's mean. They would cost a whole sweep of the head, and compare different texts.

**Cost.** Two forward passes of one micro-batch at each office, at each ending of a job with scoring off. Such a job, or one that holds nothing out, needs `resume` or `approve` if it is stopped with unchecked steps and all its offices away, even if its model is sound. Other jobs already did.
Offices of 0.3.0 make no check, so a job that has only those is handed over as before.

**Tests.** `test_a_job_that_holds_nothing_out_is_judged_on_what_it_taught`, and in `tests/protocol/test_taught_scores.py`, `test_a_model_is_in_doubt_if_all_who_score_taught_text_were_away` and the three after it.
