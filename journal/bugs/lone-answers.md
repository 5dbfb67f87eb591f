# An answer that only one chat had could be held out, and was never taught

**Found by** use as a new user: a few chats among long notes. All of them were held out, their loss could only rise, and a sound job was called diverged.

**Cause.** The draw took every family that fitted the room. Where no note was short enough, the chats filled it. A label was protected only if several chats had it.

| way out | verdict |
|---|---|
| Hold out no chat whose answer is its own | Free-form answers are all their own, so such an office would have no score, and nothing would show overfitting. |
| Hold chats out, and teach them in a last round | Their score would then flatter the very model that is handed over. |
| Protect only answers of under 40 characters | "The fee for a motion to dismiss is $1,234." is longer. |
| **Protect each answer of under 40 characters, or of up to 300 with its question** | Chosen. A summary or a headline has a long question, and a draft is long itself. Neither is wanted word for word. |

**Fix.** Such an answer, at any turn, is held out only while as many other families teach it. Chats give only their own share of the room, and the office's main kind of text always gives something.
An office whose chats are then all taught is checked as before: it counts its right answers on a sample of them, and scores one taught micro-batch if it has no notes.

A stored snapshot is not drawn again. An office that loses its disk must repeat its job's draw, so a digest is marked where the new rule changes the split. If the servers' digest lacks the mark, the office draws as 0.4.0 did, and so does `evaluate`.

**Afterwards,** on real nodes, asking the export in stock `transformers`. Two offices with eight notes each, one run of each:

| model | answers, each in one wording | passes over them | right |
|---|---|---|---|
| pythia-14m | 2 | `chat_epochs = 16` | 2 |
| pythia-14m | 6, to like questions | the defaults: one, and seven rounds | 3 |
| The same | | `chat_epochs = 8`, and rounds | 4 |
| SmolLM2-135M-Instruct | 6 | the defaults | 3 |

So they are taught, but eight small steps do not always learn one. Each ending named the offices with wrong answers, and none was in doubt.

**Still open.** Many facts with one answer, such as "Yes.", look like a label, and give their 5%. So does a long answer that is wanted word for word. An office with only short answers of its own, as in extraction, has no held-out score.

**Tests.** `tests/records/test_lone_answers.py`, and `test_answers_that_only_one_chat_has_are_learnt_among_notes`.
