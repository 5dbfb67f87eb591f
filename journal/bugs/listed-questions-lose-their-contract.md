# Listed questions lost their contract

**Found by** the independent test of the offices. An object with a `contract` and a list of `questions` taught "What is the rent? 500" with no contract. A list of notes that each had an author's `role` was skipped as a chat.

**Cause.** An object with one list was unwrapped, and its other fields dropped. Any `role` made a message.

**Fix.** Prose under `context`, `passage`, `system` or a source's name goes to each question that has none of its own. So does a false `label`. A list of questions under `turns` is one chat, and is skipped and named. Fields beside `messages` are still ignored, as the manual says.

**Tests.** `test_listed_questions_keep_what_they_are_about` and `test_listed_questions_are_not_learnt_if_they_are_bad_or_are_one_chats_turns`.

**Regressions,** found by the independent retest of the readers. Any key `turns` refused its object, and an outer `system` overrode a row's `system_prompt`. Both rules are narrowed: `test_only_questions_under_turns_are_refused` and `test_a_rows_own_system_prompt_comes_first`.

**Undone.** Taking an item with `text` and an unknown role for a note taught each turn of an attorney and a witness alone, in silence. Such a list is again skipped and named: `test_a_chat_with_an_unknown_role_is_named`.

**Still open,** as expected failures: `test_an_authors_role_makes_no_chat_of_notes` and `test_a_lists_weight_counts_for_its_rows`. No fix was tried for the second.
