# The API could not resume once the caller had used its tokenizer

**Found by** the independent test of the model. After one call with `truncation=True`, the same `splitlap.run` said that the base model was damaged.

**Cause.** A tokenizer saves its last call's truncation and padding in `tokenizer.json`, and the model's folder is named by its content.

**Fix.** A copy of the tokenizer is saved, with both turned off. The first case now resumes.

**Test.** `test_a_tokenizer_that_has_been_used_gives_the_same_folder`.
