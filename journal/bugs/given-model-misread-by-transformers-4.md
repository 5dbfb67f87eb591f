# An adapter of a model in memory was misread in transformers 4.57

**Found by** the independent retest of the fixes to exports and local runs. For SmolLM2-135M, 4.57.6 took a `rope_theta` of 10,000 for 100,000, and the loss was 2.5845 against 2.5368.

**Cause.** The adapter names the run's copy of the base, which was saved only in the words of version 5.

**Fix.** `write_model` adds the older names to that copy's config. A base that the user saved with version 5 is the user's file, and 4.57 misreads it with or without an adapter. `docs/models.md` says to use a merged export there.

**Test.** `test_a_given_model_is_also_in_the_words_of_transformers_4`. The first case now gives 2.5368 in both versions.

**Cost.** None.
