# Lessons: what an office sends in a round

## The problem

A round was one more pass over all of an office's chats. So its length followed the amount of text, and not the need.

- Six lone numbers had six steps a round, and each number one of them. Half stayed wrong after seven rounds, and the model was handed over.
- One wrong answer sent every chat again: about 2.8 hours for 50M tokens, by arithmetic.
- Wrong facts among other answers were not even seen. Near misses were taken for chance unless they were a third of the misses, and a random sample of 128 left out six facts among 1,500 labels. Both jobs ended with **0% of their facts and no notice.**
- Few chats are packed one to a micro-batch, and so were their anchors. A step's three anchors held three of several hundred chats.

## The design

The leader only numbers a round's micro-batches. The office says in its check how many it needs, and fills them: `client/lessons.py`.

| question | chosen | set aside, and why |
|---|---|---|
| Which chats are wrong? | What each trip's own losses showed, and the check. It costs no pass. | Scoring all chats before a round. That is a third of a round, and one serial chain for the largest office. |
| Which are sent? | Each with four times the odds that the model misses it. | Only the wrong ones, or as many right ones beside them. Where a tenth of the labels are noise, the lesson would be all or half noise. With four, the right ones outnumber it in every region of the text, if the model's odds are fair. This was argued, and has only a test of the rule. |
| How often? | Until they fill 32 micro-batches, tightly packed, so each step has each of a few facts. Then twice as often in each round, while that can help. | More rounds. Each costs two saves and a check, 80 s at the real size. |
| What is a micro-batch of a round? | A list of places in the snapshot, which the office keeps on disk. | A function of the number alone, which cannot follow what is wrong. An office that loses the list makes another, unless it has a `max_epochs`: it then sends the rest empty. |
| `max_epochs` | The spare passes are shared among the rounds. | |
| The merges' cover | An office counts as one micro-batch, however long its lesson. | Telling servers how much is distinct. So a round of few offices now trains only the servers' layers. |
| The check's sample | An equal part for each *kind*: answers of like length, that as many chats share. | A sample of those that were wrong last. It could not be compared over time, and noise would look like failure. |
| Anchors of chats | Packed tightly, and four more from each lesson. | |

Servers no longer decline a round's contribution for being like the last one, since a lesson repeats itself.
