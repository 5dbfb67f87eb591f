# `max_tokens` gave a job of chats the settings of a far smaller one

**Found by** the independent test of the model, as a lead. Three offices had 1,600 pairs each, with answers of three words, on pythia-14m.
A limit that was never reached changed the rank from 64 to 16, the batch from 5 to 1 and the window from 7 to 2. In stock `transformers` the loss on new pairs was 3.835, against 3.367 without it.

**Cause.** The limit counts tokens that have a loss. The recipe set it against all tokens, questions and padding too.

**Fix.** An office's profile has its tokens with a loss, and the recipe turns the limit into micro-batches. The same job now derives what it does without the limit, and scored 3.302. Each figure is one run.

**Test.** `test_a_limit_on_tokens_counts_only_a_chats_answers`.

**Cost.** A stored profile has a new `tokens`, which is 0 if it is not known. Under pseudonyms it is an estimate.
