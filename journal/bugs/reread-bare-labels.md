# A reread kept a corrected answer under a bare label

**Found by** the independent retest of files and rereads. "Insured / Yes" became "Insured / No / Employed / Yes", and the snapshot still taught "Insured / Yes".

**Cause.** Only a closing `?` or `:` marked a line as a question, so the edit read as two inserted lines.

**Fix.** The answer marks it too. The line above a tick, or above a word such as "Yes", "No" or "None", is a question (`BARE_ANSWER` in `records/repeats.py`). A stored manifest gains the marks at its next reread, so an edit made before that one is judged as before.

**Test.** `test_an_answer_under_a_bare_label_is_corrected`.

**Cost.** A line inserted between such a label and its answer has the answer taught again.

**Still open.** "Tenant / Smith" to "Tenant / Jones / Landlord / Smith" has the shape of a list that gains two items, whose next item must not be taught twice. The oracle of `test_random_edits.py` makes that very edit above a form's last line. Only the words' meaning tells them apart: `test_an_answer_in_words_of_its_own_under_a_bare_label_is_corrected`. Figures were not counted as answers, since a log's dates would be taught again below each inserted entry.
