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
And a round's client halves can all wait in the checkpoint, for want of cover: they were a fifth of all halves in two recorded runs.

## What they teach

`python -m benchmarks.studies.absences DIR CORPUS PATTERN`: real nodes, pythia-14m, two to eight busy cores. **One run a cell,** so seconds say little. The answers are the worst office's, in stock `transformers`. "Before" is 37dc5a19.

| pattern | before | now |
|---|---|---|
| `lone`: six numbers in one wording | 33%, after 7 rounds of 84 trips in all | 100%, after 1 round of 64. The same on SmolLM2-135M-Instruct |
| `among`: those, and 60 free-form answers | **0%**, with no round and no notice | 100%, after 2 rounds |
| `large`: those, and 1,500 labels | **0%**, with no round and no notice | 100% in two runs, after 3 and 4 rounds of about 600 trips in all. The main pass has 1,230 |
| `branches`: six offices with like questions | 93%, after 3 rounds | 100% in six runs as the code grew, after 2 to 4 rounds |
| `undone`: four of those have no round once two more come | 100%, with 684 trips in rounds | 100% in two runs, with 192 and 332 |
| `deep`, `restart-in-round`, `limit`, and `few` in sync mode | | 100%, after one or two rounds that cost prose 2 to 5% |
| `late`, `resumed` | | 100%, with no round |
| `gone-at-half`, with a lag of 2 | 100% | 61%, 79% and 100%. In the first two it had two thirds right at the early round, and was not called. Any office with a short lesson now joins that |
| `groups` | Not ended in 10 minutes | **Not mended.** One run ended in 307 s, with 92%. With the low rate, another was stopped after 10 minutes |

`undone` never lost an answer for good, before or now. But idle offices did lose answers in others' rounds in `branches` and `large`, and won them back in rounds of their own. So that is rarer to end on, and not cured.

## Each change by itself

They were made in this order, and each row has those above it.

| change | what it did |
|---|---|
| Lessons and tight anchors | `lone` and `among` went to 100%. But prose lost 20% of its gain in `lone` and 14% in `branches`, where the old rounds cost 5 and 7%: a full micro-batch makes a longer step. |
| Prose gets half of the anchors, and not a seventh | `branches`: 9%. |
| Kinds by length alone, in the check | `large` stayed at 0%, unseen, since a label and a fee are equally short. |
| Kinds also by how many chats share an answer | Still unseen: the sample was cut to its micro-batches after sorting, which dropped the longest kind whole. |
| That mended | Seen, and given up after two rounds at 0%. The office was "mostly right", so its rate was a fifth and its facts came once. |
| The worst kinds get their own room, and always the whole rate | 100%, but after 7 rounds. Each round undid other facts. |
| Anchors of lessons, and anchors three times as heavy as the trips | Prose lost 7% in `lone` and 11% in `branches`, which needed 4 rounds. `large` ended at **67%**. |
| Anchors only as heavy as the trips, and twice as many; pupils stay; the other kinds share their room equally | `large`: 100% after 3 rounds. `branches`: 100%, and prose lost 8%. The office's own record showed why: its six facts were of two kinds, and a lesson had one of them 32 times and the others hardly at all. These four were not run apart. |
| The low rate again, unless most of some kind is wrong | At the whole rate, a noisy office's round in `groups` left another with 92%. Whether the low rate cures that is not known. Prose lost 2% in `large`, against 8%. |

## When rounds end

A gain is now measured from one pass's best count to the next's, and must be half the root of the wrong answers. To win back what another shift undid used to count as a gain, so shifts that had reached their ceiling went on.
One long lesson in vain is enough where most answers are right, and a round waits 3 s for pupils that have gone, not 15, once another shift has come.

That is not enough where a lesson takes several shifts. Noisy labels put nearly all chats in it. The other shift then counts on weights that are in mid-round, finds that it has slipped, and undoes the first in its turn.
Not tried: a lesson that is cut to what the office sent in its last shift, and heeding no slip while another's round is unfinished.

## What testers found

| case | cause | cure |
|---|---|---|
| Six answers of one sentence got no round, and were shown as learnt | After one pass they were wrong over more than six tokens | Up to 16 tokens in a short chat are fixed: 6 of 6. **The price:** 150 free-form sentences were learnt by heart, in five rounds. Nothing tells the two apart. |
| Five facts among 100 free-form answers took all seven rounds, and 29 of those were recited | Each lesson brought more of them near | What was free-form before a lesson stays so: one round. |
| 720 facts of yes and no ended as diverged, at the score of always saying yes | Lessons swung between the two, and the loss was taken for a ruin | With equal room for kinds, 718 and 706 of 720. A job is scored before its last rounds, and not in the middle of one, and may end as complete with that checkpoint. |
| One wrong answer of 360 lay outside the sample | | A check with nothing wrong goes on with the chats that last were: 360 of 360. |

## Held-out chats

The aim was that every chat is taught in the end. **That was not reached.**

| way | verdict |
|---|---|
| A last round teaches what was held out | Not built. The model that is handed over would have no honest score, and neither would a `resume`, `evaluate` or a later job. Every job with chats would have a round. |
| Teach the wrong ones, and go on reporting their old scores | Not built, for the last three of those reasons. |
| Hold out no chat with a short question | An office of labels or of letters would have no score. |
| **Hold out a short answer only if others teach it with each word of its question, and a long one only if such are many and most of the text** | Chosen. An office with notes now loses no answer to a short question, unless it is a cell of a grid. |

## The old rules

The aim was also to shorten the rules for absences, weights and doubt. **They are no shorter,** and lessons added about 400 lines.

| rule | fate | what it was worth |
|---|---|---|
| Near misses are chance below a third | Deleted | It spared some free-form offices a round, and cost `among` all of its facts. |
| Six in seven of a round's anchors are chats | Deleted | It made up for anchors of one chat each. Without it prose lost 9% and not 14%. |
| Winning answers back is a gain | Deleted | It kept shifts in rounds. |
| A round's batch is that of a job of its size | Deleted | 128 steps of about 6 s each at the real size. 32 teach as much in the runs above. |
| A low rate where most is right | Deleted, and put back | 92% in `groups`. |
| Answer weights, prominence, early rounds under a lag | Kept, and not run without | They are all that an office has if it vanishes or allows no round. |
| Turns, going last, and weights under a limit | Kept, and not run without | They are about prose, which no round teaches. |

## At the real size

This is arithmetic, at the 15 trips a second and 6 s a step that 16 servers made. None of it was run.

| round | before | now |
|---|---|---|
| All 400 offices, each with a few wrong answers | 100,000 trips: about 2 hours | 32 to 64 trips each: 15 to 30 minutes |
| One office with 500 micro-batches, all wrong | 128 steps: 13 minutes | 32 steps, if the job's batch has room: 3 minutes and its anchors |
| All 400, with a quarter or more of every kind wrong | 2 hours | The same, and the next may be twice as long |
