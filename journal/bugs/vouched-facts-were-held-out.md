# A fact was held out and never taught, and its office was "learnt"

**Found by** the independent test of the model, in 0.5.0: 2 of 48 fees whose subject stood in the system prompt, and 3 of 64 cells of a grid of yes and no.

**Cause.** The draw guessed from a question's words that other chats teach its answer, and no check asked a held-out chat.

**Fix.** A chat that its file has twice, or whose file is [vouched for](../vouching.md), is never held out, and is always replayed in a job of new text. Any other that is held out is asked in the check, so a wrong one is counted and its office named. A rule that looked for grids by their words was deleted.
A reread had the same mistake: it made up its held-out share from the first sequences that it added, though they were facts. It now takes no plain chat for that.

**Tests.** `test_no_chat_is_held_out_on_which_the_office_insists` and `test_a_wrong_answer_counts_though_it_is_held_out`.

**Cost.** An office that has only vouched files holds nothing out.
