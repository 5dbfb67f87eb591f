# Packing cut answers from their questions

**Found by** the first independent tests of whole jobs. 38% of answer tokens in short chats, and all in long ones, were learnt without their question. A template that asks for the date crashed every office.

**Cause.** Chats were packed end to end like prose, and templates were rendered by an environment of our own, without `strftime_now`.

**Fix.** A chat stays whole, is cut before a question, or is skipped with the length that it needs. Stock `apply_chat_template` renders it, with a fixed date. `chats-and-packing.md` has the design and its costs.

**Tests.** In `tests/records/test_chats.py`: `test_chats_are_packed_whole_and_without_waste`, `test_the_length_that_a_skipped_chat_names_is_enough_for_all_of_it` and `test_a_template_gets_a_fixed_date`. In the first case 40 of 40 answers now see their question.
