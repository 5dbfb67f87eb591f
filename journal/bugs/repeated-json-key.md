# A repeated JSON key lost its first text

**Found by** the retest of an office's files. Of `{"text": "A", "text": "B"}` only B was learnt, with no report.

**Cause.** JSON's decoders keep the last value.

**Fix.** A row that would lose text so, at any depth, is skipped and named, as a table's is.

**Test.** `test_a_repeated_key_that_would_lose_text_costs_its_row_and_is_named`. The first case holds.

**Cost.** Each line is decoded twice and encoded once. That was not timed.
