# A row's source was dropped as a repetition

**Found by** the independent test of the office's commands. Answers were learnt without the contract that they were about.

**Cause.** A `text` that held the question and the answer was taken for Alpaca's copy of the example. A `chosen` that did not open with an answer was taken for the whole chat.

**Fix.** Only what is repeated is dropped. What a `text` has beyond the row's other fields and a template's marks joins the question. A list is the whole chat only if a user speaks in it, and is skipped and named if it lacks a part of the question.

**Tests.** `test_a_source_that_seems_to_be_repeated_is_kept` and the three after it.

**Cost.** A template's own prose, other than Alpaca's opening, is read as part of the question.
