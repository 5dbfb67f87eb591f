# A reread taught again every answer after an edit in a chat

**Found by** the second independent test of the offices. A typo was mended in the system prompt of 60 chats, and all 180 answers were added again.

**Cause.** An answer was known only by a digest of all that led to it.

**Fix.** `records/edited_chats.py`. A chat is an edit of one that is gone if they share an exchange, or an answer of 40 characters, that the office had in no other context. The answers that the old one taught then wait for the next job, as the docs said. Matching by the answer alone was rejected: a new row with an old label would never be learnt. The first case and its two variants now add no answer.

**Test.** `test_the_unchanged_answers_of_an_edited_chat_wait_for_the_next_job`, which also has chats that must count as new.

**Cost.** About 60 bytes an answer in the snapshot's manifest. Editing the system prompt of all chats withdraws them all for the rest of that job. A changed question with a short answer, and nothing else in common, cannot be told from a new chat, and is taught as one.
