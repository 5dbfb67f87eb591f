# A model that was worse than the base was handed over with a notice

**Found by** the review of what the docs admit.

**Cause.** `better_than` gave 0 for the base, and its callers took 0 for no answer. Only a starting export could put a model in doubt.

**Fix.** Rule 4 of [`hand_over`](../one-handover.md), for any start. Still open: a model that nobody scored goes out as unchecked, since a job may turn scoring off. Scores on text that resembles the training text still flatter.

**Tests.** `test_a_model_that_is_clearly_worse_than_the_base_is_in_doubt`.

**Cost.** Such a `run` exits 1 and exports nothing.
