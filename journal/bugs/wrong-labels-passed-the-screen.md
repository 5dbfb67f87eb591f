# Wrong labels passed under soft-capped logits, and at a lone office

**Found by** the review of what the docs admit.

**Cause.** The screen read <g, h> as a token's loss less the entropy. That is false under a cap, so it was off. And its bar rises with the calmest recent trip, which a lone office sets itself.

**Fix.** A capped head computes that difference from its own logits and the label's row, which the refresh already has.

**Still open: the lone office.** A fixed bar was tried, relying on the check that labels follow tensor 1. It caught random and shifted labels on pythia-14m. But on an untrained model with large tied embeddings, it declined 4 of 40 honest trips at a cut of 1, and 8 of 40 at a cut of 3. That would retire sound text.

A second fix was undone. The server asked the base model whether it was trained, by four tokens that come round and round, and only then fixed the bar. A real lone office with random labels was stopped after 8 declines, where 0.3.0 declined none, and 256 honest trips of random words all passed.
But the independent retest gave a lone office an index with dot leaders. It was declined, and the job diverged with nothing saved. [That shape is mended](keyword-lists-taken-for-wrong-labels.md#lists-with-leaders), but the next one would cost a whole sound job too.

**Tests.** `tests/learning/test_open_screens.py`, on a tiny Gemma 2. No trained model with a cap was tried.

**Cost.** Under a cap, one more product with the head in each trip. It was not timed.

## The tier's calmest trip

Each server now reports its calmest recent trip, and the leader's plan carries the least of them to every lane. So an office with a server to itself is judged as if it shared one with all the others, by the rule that was already there.
The number stops at the fixed floor, so with a trained model it is constant and sends no more plans. Nothing about a job of one office changes, and that stays open.

**Cost.** One number in two messages. For the second or so before a generation's first reports, each lane has only its own trips.
