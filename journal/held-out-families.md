# Held-out text is drawn by families, and by what the office has taught

**The problem.** A document drew its lot from one line that at most eight documents had. With more versions than that, they drew apart. The shared text was trained on, and only each version's routine note was held out.
Its loss falls while the model is ruined. In a later job, an edit could redraw every document, so all held-out text had been taught and nothing was scored.

**Families** (`families.py`). Documents are joined if what they share is an eighth of what they have to themselves, largest shares first. A joined family's shared text then counts as its own.
Without that, versions that only grow have nothing of their own, and a letterhead would join all cases.

- An eighth of each document's text was rejected: one signature would make a family of all of an author's mail.
- Chats are joined only by answers of 40 characters, and a system prompt of their own counts eightfold against that. [An earlier try](bug-chat-log-scored-on-taught-answers.md) had held out a whole label where the case was in the system prompt.
- A log's records are joined by structure: they have one opening, system prompts aside, and mostly different lengths. Chats of one label have one length.
- Besides, at least half of the families with one first message or last answer are trained on.

**A real run.** pythia-14m, three offices with 7 cases in 12 versions each, 12 epochs at a rate of 0.01, one run each. The unseen loss is on 8,192 tokens of other opinions in stock `transformers`, where the base has 4.165.

| | ending | reported loss | unseen loss |
|---|---|---|---|
| 0.2.0 | complete | 2.305 to 0.499 | 6.167 |
| now | diverged, with checkpoint 1 | 3.887 to 3.773 | 4.433 |

That checkpoint is still worse than the base on plain opinions. The held-out cases have the routine notes too, and it has learnt their form.

**Later jobs** (`held_out.py`, `earlier_jobs.py`). The office holds out what earlier jobs held out, and the usual share of what is new. Sentences are matched as well as lines, so a document is known though every paragraph was edited.
Filling the room with any untaught family was rejected: after a redraw, half of a few new documents would never be learnt.

That choice depends on the state folder, which [was rejected before](bug-next-job-scored-on-taught-text.md), since an office that loses its disk must make the same snapshot.

| Way out | Verdict |
|---|---|
| A lot that outlasts every edit | There is none. |
| Try a few salts until the digest matches | No small salt finds the 5% that are untaught. |
| Keep the choice in the digest, which the servers have | Chosen. It is a bit for each family considered, deflated, in 92 characters. No message or stored field changes. A choice that does not fit is cut short, and less is held out. |

**An office with no record** scores nothing if the starting model is an export of splitlap, and the ending names it.
Leaving out only its score of the starting model was rejected: forgetting goes on between later checkpoints, and a ruin before the first would be missed anyway.
Silencing it under any starting adapter was rejected too, since a job from a stranger's adapter could then never diverge. Hence the derived key `model.start_is_export`.

**Cost.** A new office has no vote in its first such job, and a new cluster that starts from an export ends as unchecked. Text that one office taught and another holds out is still unknown to both: telling them would let either test a guess at the other's text.
