# A comma in the system prompt hid settlements from the check for recital

**Found by** the independent test of [vouching](../vouching.md), before its release. After 30 passes a model gave 11 of 12 amounts such as "$28,599.", and was handed over.

**Cause.** To excuse a form that is filled in from its question, every phrase was passed over that shared any one token with the prompt. A comma and a full stop left an amount with no phrase at all.

**Fix.** Only whole words of the prompt are excused. They are cut out, and all that lies between them is tried.

**Test.** `test_signs_and_words_that_the_prompt_has_too_hide_no_secret`.

**Cost.** None that was measured.
