# A tuned model never stopped, or lacked the layout that it learnt

**Found by** the tests of whole jobs.

**Cause.** The export took its template and stop tokens from the base, and training chose its own.

**Fix.** 0.2.0 had it already: both take them from `learning/tokenizer.py`. See `export.md`.

**Tests.** `test_the_documented_code_stops_after_the_answer` and `test_a_model_that_could_never_stop_is_refused`. In all three first cases, 10 of 10 answers stop. **Cost.** None.
