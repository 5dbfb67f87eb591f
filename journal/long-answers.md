# Long answers, large offices and late pupils

## A long answer that is taught once

**The problem.** An answer was *fixed* if it had up to 16 tokens, was taught twice, or was nearly right. An office's real facts are a sentence or two, each in its own wording. Twelve such ended at **0%, with no round and no notice.**

**The aim was a measurement, and none was found.** `benchmarks.studies.long_facts` teaches SmolLM2-135M-Instruct by plain LoRA, with one seed. Each cell is the least, the median and the most.

| | 12 facts | 6 pieces of advice | 12 sentences that go on with an opinion |
|---|---|---|---|
| Share of tokens wrong, after one step | .50, .72, .80 | .52, .65, .71 | .48, .64, .76 |
| Share of the loss in the three worst tokens | .18, .29, .34 | .26, .31, .38 | .21, .26, .34 |
| Steps until it is exact | 8, 9, 11 | 7, 9, 10 | 8, 10, 13 |

So a model is as far from a fact as from advice, and teaching mends both alike. What differs is what a miss *means*: other words are still good advice, and another figure is a false statement.

| rule | verdict |
|---|---|
| Any answer to a short question | Advice and letters would be learnt by heart. |
| Wording that the office's answers share | The rule for near misses has that. Facts that are written by hand share none. |
| Teach only the figures and names | Not built. It would drill just the private part of a letter, and the model would not write the words that lead to the fee. |
| **A reply of one paragraph, to a short question, with a figure or a name that the prompt did not give** | Chosen: `records/statements.py`. The same rule keeps it from being held out. |

It takes 12 of the 12 facts, none of the advice, none of 499 continuations, and none of 500 sentences that the prompt gave. The facts and the advice were written with the rule in mind, so the first two figures flatter.
Of sentences from opinions that answer "What is point 7?", it takes 53%: nothing tells those from facts.
A figure or name that eight answers have after the same words is the office's wording. Otherwise a signature would make every letter a fact.

The check's sample has an equal part for each kind, and a kind was a length. So on SmolLM2 it had only two or three of an office's six facts, among 60 free-form answers, and might have had none. Fixed answers are now kinds of their own.

Others' text then showed two mistakes.

| found | cure |
|---|---|
| The full-size job's chats are "What follows?" and a passage. For that question mark, 111 of 300 offices had wrong facts, and the model was withheld. | A question must end the prompt, or both must be whole sentences. Of 19,409 such chats, 8 still count: runs of citations. |
| A tester wrote 23 facts by hand, and the rule took 7. Most were policies: "Visitors park behind the bakery." | Whole sentences in reply to a question count too, unless either side says I, you or should. That takes 20 of the 23. |

The second rule also takes general explanations. It took two of the six pieces of advice, which were then reworded for the test. The first takes advice that happens to have a number or a name: five of that tester's eight.
That is cheap for a few chats, and ruinous for a log of thousands. By arithmetic, 8,000 answers in 63 passes are 80,000 trips from one office. So the rules hold only for an office with up to 512 statements, and up to 32 policies. Those bounds are guesses at what is written by hand.

**Still missed,** until the model has them nearly right: facts in several paragraphs, facts that say "you" and have no figure or name, and all those of an office that is beyond the bounds.

**What it teaches.** `absences.py sentences` has two offices with long facts, advice and 60 continuations each. On pythia-14m the facts went from 0% to 100% in one round, and no free-form answer was recited.
But that round cost prose 0.11 to 0.13 nats, all that the tiny job had gained. On SmolLM2-135M-Instruct, a round of five such facts left the held-out loss lower than before it. One run each:

| pythia-14m | rounds | prose lost, in nats |
|---|---|---|
| As it is | 1 | 0.11 |
| 0.4 of the rate | 3 | 0.10 |
| Eight anchors a step, and not three | 1 | 0.10 |
| Anchors three times as heavy | 3 | 0.05 |

The last was not taken. It had left `large` at 67% [before](lessons.md), and each further round costs nine minutes at the real size.

## Letters that were nearly right

The opposite mistake. Letters from a template, with two phrases drawn from three synonyms each, were near misses. Eight offices had about 10 of 60 "right", which is chance. One round took twice as long as the main pass, changed nothing, and a second began.

A near miss is now only *reworded* if the prompt asks no question, and no wrong word is a figure, a name, a denial or a word of the prompt.
A label within a sentence looks the same. So reworded answers are free-form only where they outnumber the right ones: a label is mostly learnt, and a choice of words never is.
**The price:** such a label goes unseen while the model has it mostly wrong. And letters whose prompt is a question still get rounds.

## Grids

A fact was held out if others taught its answer with each of its words, which is true of every cell of a grid of yes and no.
A chat is now a *cell* if its neighbours differ from it in up to three words and have other answers, and none of its words always has its answer. Neighbours are found by sorting the questions forwards and backwards, so it takes no table of pairs.
Without the second condition, a fact in two wordings was a cell too, and such offices held nothing out.

## Offices with more chats than a sample

| way | cost at the real size, by arithmetic | verdict |
|---|---|---|
| Check every chat | 100,000 forward passes after each round: 40 minutes. The largest office sends its own one at a time, for hours | Set aside |
| The same, only at the last score | It finds one wrong, so a round follows, and then the same again. `stop` would wait for it too | Set aside |
| **If the sample is all right, go on for up to 64 micro-batches: what was wrong when last seen, and then the most doubtful** | Nothing more for an office of up to 128 chats, or one whose sample has a miss. At most 9 minutes, if all 400 have a thousand fixed chats | Chosen |

An answer that was wrong when last seen stays wrong until a check or a trip has seen it right. So none of those goes unnamed, however large the office.
Those that were right are checked only once the office has taught all of its text, so scores on the way and most stops cost little more.
**Still missed:** beyond about a thousand short chats, an answer of which the model was sure, and which was later undone.

## How fast lessons grow

`absences.py many` has 300 facts that pythia-14m learns only in about 60 passes. Each round costs a check by every office, so fewer and longer ones looked better. One run each:

| repeats in each round | right, of the sample's 128 | |
|---|---|---|
| **1, 2, 4, 8, 16, 32** | 7, 13, 19, 22, 62, and then all 306 in stock `transformers` | 294 s |
| 1, 6, 32, 32, 32 | 12, 18, 77, 123 | Stopped at 600 s |

So they still double. With numbers in place of words as the 300 keys, both rules gave up after two rounds, at 15%, and named the office.

## Pupils that come back late

After a `resume` with a new limit, every office loads again. At the real size, the round began with one or two of eight pupils, and used up the limit.
The leader looked for pupils before the offices had gathered, and waited only 15 s for the rest.

| change | what it does by itself, in the simulator |
|---|---|
| No round begins before the gathering is over, and that also awaits those who want a round | Offices that return within `clients.gather_seconds` of each other share the round |
| Near a limit, a round is cut short when another pupil has come, and all go on together | So do later ones. It costs a regrouping, but no check, and no office a round |

## What an office's terms bound

Its `max_epochs` bound the text of a lesson, but for one hole: a lesson that was planned before the office lowered it was still taught. That is now planned anew.
The office also bounds a round's trips again, by the formula with which the leader does.
