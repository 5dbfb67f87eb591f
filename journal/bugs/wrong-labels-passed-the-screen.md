# Wrong labels passed under soft-capped logits, and at a lone office

**Found by** the review of what the docs admit.

**Cause.** The screen read <g, h> as a token's loss less the entropy. That is false under a cap, so it was off. And its bar rises with the calmest recent trip, which a lone office sets itself.

**Fix.** A capped head computes that difference from its own logits and the label's row, which the refresh already has.

**The lone office.** A fixed bar was tried first, relying on the check that labels follow tensor 1. It caught random and shifted labels on pythia-14m. But on an untrained model with large tied embeddings, it declined 4 of 40 honest trips at a cut of 1, and 8 of 40 at a cut of 3. That would retire sound text.

So the server now asks the base model itself whether it is trained (`learning/pretraining.py`): it must foresee four tokens that come round and round. If it does, the bar is fixed, for trips that are long enough to show that true labels follow tensor 1.
With that bar, none of 256 honest trips of random words was declined: pythia-14m, distilgpt2 and SmolLM2-135M, at eight cuts, two codings, and 128 or 512 tokens. Shorter trips are judged as before.

**Tests.** `tests/learning/test_open_screens.py`, on a tiny Gemma 2. No trained model with a cap was tried.

**Cost.** Under a cap, one more product with the head in each trip. It was not timed. A lane that first meets such a trip loads the offices' layers once, one at a time. That was not timed for a large model.
