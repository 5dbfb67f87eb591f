# A ruined model was handed over if no office held text out

**Found by** the review of what the docs admit. With one document at each office and a rate of 3, the job was complete and exported its model, with a notice that it was unchecked.

**Cause.** Only held-out text was ever scored for a verdict.

**Fix.** Such an office scores its first training micro-batch, on the starting weights and at each evaluation. Sound training lowers that loss. So the model is in doubt if most see it rise by 0.15 nats, and beyond chance. An office's word stands until it compares again.
That loss flatters, so it chooses no best, is on no curve, and counts for nothing for a checkpoint that any office has scored on held-out text.
At first any held-out score silenced it. The independent retest revoked the one office that had scored the start, and a ruin went out.

**Still open.** It cannot show overfitting. Jobs with scoring off, or with their offices away, were [mended later](ruin-with-scoring-off.md).

**Tests.** `test_a_job_that_holds_nothing_out_is_judged_on_what_it_taught`, and `tests/protocol/test_taught_scores.py`.

**Cost.** One more forward pass in each evaluation, for each office that holds nothing out. Servers learn that micro-batch's loss. `Texts` and `OfficeMarks` each have a new trailing field, which 0.3.0 ignores.
