# A model that no office had scored was handed over

**Found by** the review of what the docs admit. If every office is away at a stop, the last checkpoint can be a ruin that nobody has seen.

**Cause.** Only a score could put a model in doubt, and never the lack of one.

**Fix.** Each verdict notes whether its model is unscored, though an office that taught it holds text out. Any ending then puts it in doubt, also one with no leader. `resume` has it scored. A running job's checkpoints export as before.

**What failed.** Doubting every unscored model withheld that of each job too small to hold text out, with no way to have it scored. Such a job, and one with scoring off, still ends with its notice.

**Cost.** A job that ends with all its scorers away needs `resume` or `approve`.

**Tests.** `test_a_model_that_no_office_scored_is_not_handed_over_unasked` and the two after it.

**The independent retest** found that a `resume` lifted the doubt before any score. It now stands until one comes. And `status` still said "not handed over" after `approve`, so it now names the approval first.
