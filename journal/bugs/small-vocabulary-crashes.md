# Offices crashed on a model with under 200 tokens

**Found by** the rerun of the first case of [wrong tokens](tokens.md), whose base has 32 tokens.

**Cause.** Made-up tokens for timing were drawn below 200. That reached every office's start with the fix for [a hang before the first result](one-office-holds-up-the-rest.md).

**Fix.** They are drawn from the model's vocabulary. The case holds again.

**Test.** `test_a_model_with_few_tokens_can_be_timed`. **Cost.** None.
