# Held-out text is drawn by families, and by what the office has taught

**The problem.** A document drew its lot from one line that at most eight documents had. With more versions than that, they drew apart. The shared text was trained on, and only each version's routine note was held out.
Its loss falls while the model is ruined. In a later job, an edit could redraw every document, so all held-out text had been taught and nothing was scored.

**Families** (`families.py`). Documents are joined if what they share is an eighth of what they have to themselves, largest shares first. A joined family's shared text then counts as its own.
Without that, versions that only grow have nothing of their own, and a letterhead would join all cases.

- An eighth of each document's text was rejected: one signature would make a family of all of an author's mail.
- Chats are joined only by answers of 40 characters, and a system prompt of their own counts eightfold against that. [An earlier try](bugs/chat-log-scored-on-taught-answers.md) had held out a whole label where the case was in the system prompt.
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

That choice depends on the state folder, which [was rejected before](bugs/next-job-scored-on-taught-text.md), since an office that loses its disk must make the same snapshot.

| Way out | Verdict |
|---|---|
| A lot that outlasts every edit | There is none. |
| Try a few salts until the digest matches | No small salt finds the 5% that are untaught. |
| Keep the choice in the digest, which the servers have | Chosen. It is a bit for each family considered, deflated, in 92 characters. No message or stored field changes. A choice that does not fit is cut short, and less is held out. |

**Templates were families too,** as the independent test found. Documents held out, with SmolLM2's tokenizer and sentences from court opinions:

| folder | 0.2.0 | an eighth always | now |
|---|---|---|---|
| 200 leases from 2 templates, 150 shared and 8 own sentences each | 11 | 100 | 11 |
| 200 letters from 5 templates, 8 shared and 1 own | 10 | 40 | 10 |
| 100 leases from 1 template, and 80 notes | 9 | 0 | 9 |
| 15 letters from 1 template; 200 forms of Yes and No; 400 labels after one long greeting | 1; 14; 20 | 0 | 0 |

So half of an office's text was never learnt, or it had no vote. Over 20 documents must now share a third, which alone gives the last column. Besides, no family of several documents is held out if it has over a quarter of the text, which protects two templates of 12 letters each.
No ratio is sharp: the versions in the tests share as little as a third of what they own, and those leases a fifth. So 200 letters that differ only in their reference are scored on those, as in 0.2.0.

**An office with no record** may hold out what the starting model learnt. That matters only if the model is an export of splitlap: hence the derived key `model.start_is_export`.
Each option was run once: pythia-14m, two such offices with 24 opinions each, a rate of 0.1. The base scores 4.10 and the starting model 3.85.

| the office | ending |
|---|---|
| Votes like any other (0.2.0) | Diverged. But forgetting can end a good job so too. |
| Scores nothing | Complete and unchecked, with the ruined model. The next job on that folder would score nothing either. |
| Scores the base model in place of the starting one | Complete, at 4.35: one office was only 0.10 above the base. A sound job also reported the starting model's gain as its own, 4.10 to 3.85. |
| Scores both, and its rise counts in full once it passes the base | Diverged. Chosen. It costs that office one more score in a job. |

Below the base, its rise counts as far as offices with a record see it too, so that it cannot outvote them.

**Cost.** If no office has a record, damage that stops short of the base is handed over, with a notice: 3.80 to 4.49 on the built-in model, whose base has 6.59. No threshold can tell that from forgetting, which may cover nearly the whole gap.
Forgetting also goes on between later checkpoints, where these offices vote as in 0.2.0. Text that one office taught and another holds out is still unknown to both: telling them would let either test a guess at the other's text.

## Forms, greetings and small templates

A form's "Yes" is taught in each form, under its own lines, but counted as nobody's own. It now counts, so 200 forms give their share.

Counting a chat's own questions likewise was tried for 400 labels after one long greeting. It held out 19 chats, but each was scored on that greeting of 100 words, which all the others teach, and on a label of one. That was taken back.

Five templates of four letters have the shape of five cases in four versions, so no rule suits both. The office's report names each family that is held out whole, and one that leaves nothing to hold out.
Likewise no score tells forgetting from damage, so an ending that goes back from a starting model's job says that it may be either.
