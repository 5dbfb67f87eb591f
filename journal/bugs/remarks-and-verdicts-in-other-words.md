# Remarks and verdicts in other words were not understood (KW16)

**Found by** the independent check of [the fix to ratings](ratings-turned-round.md). "Too blunt for this client" under `correction` was taught as the better answer. An answer with `partner_agrees: false` was taught as a plain one.

**Cause.** Both were known by short lists of words, and all else was an answer or a fact.

**Fix.** `records/remarks.py` goes by a remark's grammar: it has no subject but the answer, and judges that, says what it should do, or tells its writer how to write. A flag is a verdict if its name has no subject but the answer or its judge. Only the value that is against the answer holds a row back, so `verified: true` is still taught. Neither rule signs a gradient.

| model-labelled, and written before the rules | held back, where it should be | held back, though sound |
|---|---|---|
| Corrections, by the old list | 0 of 50 | 0 of 50 |
| **By grammar** | 34 of 50, and 33 once it was narrowed | 1 of 50, and 1 of 1,239 sentences of licences and manuals |
| Flags: every unread one, by reasoning | 30 of 30 | 30 of 30 |
| **Verdicts with no other subject** | 15 of 30, and 19 once these had been seen | 0 of 30 |

The rules were fitted to 80 other corrections and 32 other names. The sound corrections open like remarks on purpose. One author wrote the sets and the rules, so these figures flatter. Taking any flag whose name has a judge in it was rejected by reasoning: `attorney_client_privilege` and `expert_witness` would cost a file all its rows.

It was narrowed after a reading for sound answers that it would cost: "Great question!", "No reply is needed", and "Irrelevant" in place of "Relevant".

**What has no cure.** "Ask for the lease first" is a remark to the assistant, and also an answer to "What should I do?". `gold: false` rates an answer in one file, and is a client's tier in the next. To obey them is to drop the sound rows that look the same.

**Not tried.** A rating in another file that has only its answer's number.

**Tests.** In `test_rated_chats.py`: `test_a_remark_is_no_better_answer_and_an_answer_that_opens_like_it_is` and `test_a_verdict_in_any_words_holds_back_only_the_row_that_it_is_against`.

**Cost.** A few sound corrections are held back and named, until they are given as `chosen` and `rejected`. So is a chat whose `Disputed: Yes` is a fact of its matter.

**The independent test of this fix** wrote seven sound corrections that open like remarks, and all were held back. One was a slip in a pattern, and six still are. It also showed that any remark won over an answer that opened with "Correct.", which is mended: only an answer that is nothing but a judgement is exempt. "Good job", "Reviewed" and "Needs work" are still taught as better answers.

## The lists were replaced

**Flags.** Any yes or no that is not read now holds back a row with a plain answer, whichever its value: to hold only the noes would teach just the bad rows of `needs_rewrite`. So does a column of only 0 and 1. The lists of judges and verdicts are gone. The office rules on such a row with `approved` or `label`. Front ends' exports are exempt, since their ratings are known, and so are notes and a few of a request's settings. This costs a sheet with a column such as Billable all its rows until then, which the first fix had refused to pay. That loss is named, and the other was a bad answer taught.

**Another file.** A row with no answer that speaks against an `id` holds back each chat with that id. Files of chats are read a second time only if there is such a row. Two files that number their rows alike both lose the row. A corpus that `run` dealt had lost every such objection, also within one file, and now masks those answers.

**Remarks.** A correction that shares over half its spelling with the answer is an edit. Any other is weighed word by word, by weights that were fitted to 437 remarks and 363 answers and spread to other words by their embeddings (`benchmarks/preferences/remark_words.py`). All are model-written and model-labelled.

| remarks taught, and answers held back | grammar | **weights** |
|---|---|---|
| The fitted texts, ten folds left out in turn (the first 379 and 261 for the grammar) | 60% and 2% | **19% and 11%** |
| 40 and 40 written after the first fit, and read before more examples were added | 32 and 1 | **14 and 2** |
| The independent test's 16 and 7, of which 5 remarks were added to the fit after its first scoring | 13 and 6 | **0 and 0** |
| 861 sentences of licences, held back | not run | 95 |

The answers are short and hard on purpose, and none is an edit. This is still a guess. To ask every correction for proof, such as a figure or a shared word, was rejected by reasoning: "It is free" and "Amber" have none, and "The deadline is wrong" has one.

**Tests.** `test_an_unread_yes_or_no_holds_its_row_back_until_the_office_rules_on_it`, `test_a_column_of_ticks_may_be_a_rating`, `test_a_rating_in_another_file_holds_back_the_answer_of_its_id` and `test_a_dealt_corpus_obeys_the_rows_that_are_held_back`. Two older tests of facts beside an answer now give `approved` too.

**The independent test of that** found both rules weaker than the lists in places. A remark that quoted the answer passed for an edit, in 15 of 15 rows, and one noun of the law outweighed "Forgot the". A lone `keep: 0`, or a no beside `helpful: yes`, was taught. So the names of verdicts and the surest openings are back, beside the new rules. What stands around a whole answer is weighed by itself, and only `label` or `approved` settles an unread field. With 29 more answers in the fit, six of them that test's, it errs on 81 of 437 remarks and 36 of 392 answers, and on 15 and 2 of the forties.

The whole grammar then came back, but for the four forms that had held back whole answers. And a reread while a table cannot be read frees no answer that was held back, since that table may rate it.

Weighing all that stands around a whole answer held back those that only add "This is not legal advice", as a second test showed. It is now weighed only if it has quotation marks or brackets.
