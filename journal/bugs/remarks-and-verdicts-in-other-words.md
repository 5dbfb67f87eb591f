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
