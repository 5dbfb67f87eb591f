# Listed questions lost their contract

**Found by** the independent test of the offices. An object with a `contract` and a list of `questions` taught "What is the rent? 500" with no contract. A list of notes that each had an author's `role` was skipped as a chat.

**Cause.** An object with one list was unwrapped, and its other fields dropped. Any `role` made a message.

**Fix.** Prose under `context`, `passage`, `system` or a source's name goes to each question that has none of its own. So does a false `label`. A list of `turns` is one chat, and is skipped and named. An item with `text` and an unknown role is a note. Fields beside `messages` are still ignored, as the manual says.

**Tests.** `test_listed_questions_keep_what_they_are_about` and `test_an_authors_role_makes_no_chat_of_notes`.
