# Sound rows were never taught (L2)

**Found by** the independent test of offices, and a trial of public bug reports. A right answer was left out because the same words were rated bad under another system prompt. `liked: false` vetoed `disliked: true`. No answer of Open WebUI 0.10 was read. A run that deals a corpus lost pairs.

**Cause.** A bad answer was known by its last exchange alone. Every weak mark had a veto. Dealt chats were read back by the guesses that serve foreign files.

**Fix.** `exchanges.BadAnswers` compares what comes before, too. A key of the whole context was rejected: a rating that lacks the office's system prompt would then no longer strike the plain copy. So two answers differ only if each has something before it that the other lacks. Only an objection has a veto. Dealt chats have the mark `splitlap_dealt`, and are read as written.

**Test.** `test_a_bad_rating_holds_unless_the_answer_has_another_setting`, `test_a_dealt_chat_is_read_back_as_it_was_written`.

**Cost.** A run that an earlier release dealt is read as before.
