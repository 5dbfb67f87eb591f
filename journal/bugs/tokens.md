# The tokens were not the model's own

**Found by** the first independent tests of whole jobs, and that of everyday use. Only the first sequence had the start token. An end token in the text was learnt as letters, an end of turn that is not flagged as special got no loss, and a tokenizer larger than the embedding crashed after `check`.

**Cause.** Offices read `tokenizer.json` themselves, which `AutoTokenizer` may rebuild, and trusted its flags.

**Fix.** `learning/tokenizer.py` gives the offices and the export one answer, from stock `AutoTokenizer`. Every sequence opens with the start token. A start token before a text or an end token after it is dropped, in prose and in chats, since they are added anyway. Any other control token skips its row by name. That check at first ran after pseudonyms, which turned `<|endoftext|>` into `<|jordan|>`. The model learnt to spell that, while the first case, which looks only for the real token, passed. It now runs before them.

**Tests.** The first one and the last four in `tests/records/test_chats.py`, and `test_a_control_token_is_never_taken_for_a_name`. In the first cases the base model scores 0.04 on the offices' sequences against 0.11 in stock `transformers`, and 0 of 10 answers spell out the end token.

**Cost.** Loading a tokenizer imports `transformers`, which takes seconds.
