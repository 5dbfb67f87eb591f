# The verdict, office by office

## The problem

The verdict read only held-out loss, and it was wrong both ways.

- A model of two shifts was handed over with 36% of one office's answers. That office had the lowest loss of six. Its own count, 11 right of 40, was at the leader, pooled with the others' and only shown.
- Sound models of two shifts were withheld, since the first shift ended well above the loss that it had reached alone (`bugs/first-shift-held-to-its-lone-score.md`).

## What is counted

| text | |
|---|---|
| Held-out chats, which were counted already | A small office has one or none. Where each fact has its own question, they ask for what nobody taught, so they are all wrong in a sound model. Kept as a second count, which can ask for a round if some of it is right. |
| The test folder | It takes the held-out chats' place in that second count. It does not name an office, since several may share one, and it may ask for anything. |
| Taught micro-batches as they are | Few chats are packed one to a micro-batch, so 16 trips would count 16 answers. |
| **Up to 128 taught chats, packed anew into at most 16 micro-batches** | Chosen. It cannot show that other wordings work. With 8 micro-batches, a job of short sequences counted only 16 answers. |

## Which wrong answers are fixed ones

A free-form answer is never right, so only fixed ones count. The rule had been "its wrong tokens lie within six", from one kind of fee. `benchmarks.studies.near_misses` teaches SmolLM2-135M-Instruct by plain LoRA.
These are the answers that each rule calls fixed, of 24 wrong ones, after 15, 30 and 60 steps. One seed.

| answer | within 6 | within 12 | within 6, or a third of its tokens | **that, with a number as one token** |
|---|---|---|---|---|
| One word, or one figure | all | all | all | all |
| A fee in a sentence | 0, 22, 24 | 24, 24, 24 | 12, 22, 24 | 24, 22, 24 |
| Nine digits in a sentence | **0, 0, 0** | 24, 24, 24 | 1, 0, 1 | 24, 24, 24 |
| Two figures in a sentence | **0, 0, 2** | 0, 0, 2 | 24, 24, 24 | 24, 24, 24 |
| Free-form, 3 to 6 words | 16, 17, 17 | 24, 24, 24 | 16, 17, 17 | 16, 17, 17 |
| Free-form, 7 to 10 | 0, 4, 5 | 23, 22, 23 | 0, 4, 6 | 0, 4, 6 |
| Free-form, 11 to 15 | 0, 0, 0 | 8, 9, 11 | 0, 0, 0 | 0, 0, 0 |
| Free-form, 16 to 30 | 0, 0, 0 | 0, 0, 0 | 0, 0, 1 | 0, 0, 1 |

So the old rule would have called an office of account numbers learnt, with none right. This tokenizer gives each digit a token.
"Up to half of its tokens" found 14 to 19 of the long numbers, and took up to 14 free-form answers of 7 to 10 words.

Two more things follow.
- Before any step, no rule finds the sentences, since their wording is not learnt. So an answer that the office teaches more than once is fixed, however wrong it is.
- A quarter of short free-form answers are near by chance, where a tenth had been assumed. Near misses now count only if they are a third of the wrong answers that are not repeats. So a few facts that are each taught once go unseen among many free-form answers.

Free-form answers of under seven words look fixed to every rule. Such an office gets rounds, and learns them by heart.

## The states

No share suits every office. In the study of two shifts, 40% of the cues mislead, so a model with every answer right counts 61 to 71%. So an office is compared with its own earlier counts.
It wants a round while some answer is wrong, until two passes have gained nothing, and for eight passes at most. A fifth state, *stuck*, is for one that ends with most wrong.

The first rule counted only a new best as a gain. But a shift's best is from when it trained alone, and gave its own label to every question. It could never beat that, and once it had stopped gaining, no loss got it another round.
Now it also gains by clearly winning answers back, and a fall since its own last pass asks for a round.

That went too far. In an independent test, two offices that contradicted each other on 12 of 45 chats swapped those answers for 13 rounds, and neither was stuck, since most were right.
So an office is now stuck at its third fall, unless that is clearly shallower than the one before. Stopping at the second would give up on shifts that need a few turns. The ending names every office with wrong answers, since noise and a small contradiction count alike.

## What is withheld

| an office with most of its fixed answers wrong | |
|---|---|
| Always withholds the model | Among 400 offices some contradict each other, so every model would need approval. |
| Withholds it unless it is stuck | Built first. A faulty office could then block everyone, by claiming wrong answers and leaving. |
| **Withholds it only while the job could still give it a round** | Chosen. The job runs those rounds before it ends, so in practice this withholds a stopped job's model. The office is always named. |

Rounds change held-out loss too. They may cost prose more than the 0.03 nats at which the best checkpoint is preferred, and that one lacks the answers. So an office that has gained answers counts as a latecomer.
And an office that holds out other facts sees its loss rise as it learns its own, so while it gains answers it casts no vote against a checkpoint. Both come from reasoning, and have only tests of the rules.

## On real nodes

`benchmarks.studies.absences groups`, seeds 1 to 6, with pythia-14m, before there were rounds. Each export gave 100% of every office's answers in stock `transformers`, and each was handed over. All six offices had checked it.
In five of them one office's loss ended 0.51 to 0.83 nats above its lowest, which the old rule called forgotten. No run gave a bad model, so they do not show that one is caught.

These do:

| job | counted | |
|---|---|---|
| One pass over 108 chats with twelve answers | 7 of 72 | Named and withheld. The test that asks the export had long failed. |
| Two offices that say "Yes" and "No" to one question, one of free-form answers, and one with a question for each fact | 57 of 57; 0 of 11; none fixed; 9 of 9 | The second was stuck after four rounds, and named in the ending and the card. The third had no round. The fourth went 3, 5, 5, 7, 6, 8, 8, 9 over six. Handed over. |
| SmolLM2-135M-Instruct with no rounds: one-word answers, a fee in a sentence, nine digits, two figures, and free-form sentences. Each fee and number was taught once | 7 of 23; 0 of 11; 0 of 11; 0 of 23; none fixed | The first four were named. `generate` on the export gave 7, 0, 0 and 0, each in the right wording. |

The same SmolLM2 job with rounds counted 23 of 23 words and 22 of 23 pairs of figures, and `generate` gave 24 and 22 of 24. The held-out loss fell throughout. The fees and long numbers stayed at none, and were named.
But they were called stuck after five rounds and three, while their loss was still falling: 0.65 to 0.48, and 1.46 to 1.18. A gain had needed a tenth of the loss in one pass. It now needs a fiftieth under the lowest of the last two passes.
In one run with that rule, and with other changes made meanwhile, the fees reached 7 of 11 and were still rising when the rounds ran out. The long numbers stayed at none, the words were all right, and the pairs 21 of 23. The ending named those three, and `generate` agreed to within one answer.
An office whose rounds run out with most right is shown as *learnt*, though more might have helped.

## What was deleted, and what could not be

The aim was to delete every guess about turns. Each rule was taken out by itself, and about 420 tests of verdicts were run, most of the slow ones in the simulator.

| deleted | what it was worth |
|---|---|
| The lowest loss as the measure of an office whose held-out text is mostly fixed answers | It would have withheld five of the six sound models above. |
| Steps that an office must make after a missed turn, if it has counted its answers on the model | A guess at what is now counted. |

| kept | tests that fail without it | why counts cannot replace it |
|---|---|---|
| The doubt of turns (`unbalanced`, `turns.in_doubt`) | 34 | All twelve simulated jobs that forgot a shift of prose were handed over. So were twelve that ended with a shift away. |
| Each office's lowest loss (`lows`) | 17 | The same twelve. Prose has no answers to count. |
| The wait for the other shift's scores | 14 | It is what brings their counts. |
| The loss on taught text (`worse_at_taught`, `checkers`) | 11 | It alone shows a ruin of prose when nothing is held out. |
| A rise must last (`rose_at`, `rose_for`) | 5 | A sound job ends as diverged when a shift comes back. |
| Each shift likes the end of its own turn best (`apart`) | 3 | Two shifts of prose go back to one's best. |
| A tiny laggard makes nobody wait | 1 | The ending waits half a grace for a finished office. |
| The excuse for a rise in an office's own turn (`with_own_rises`) | 3 | Deleted, and put back: an office that overfits its prose would withhold a model of shifts. |
| A finished office that fails to score is in doubt | 1 | Deleted, and put back: there is no count to go by. |

So the verdict's code grew, by about 500 lines. Its five sources of doubt are now one list of named reasons in `handover.py`, and only the guesses about answers have gone.

A rule with no turns was considered, and not built: withhold if the offices that have not checked the model taught over some share of it. At a quarter, it withholds a model whenever one of three offices has left.
At a half, it hands over one that has forgotten a whole shift.

## Test folders

A model that starts from an export may score worse only because it forgets text which that export had learnt, and no held-out score tells (`bugs/scores-that-cannot-tell.md`). No job teaches a test folder.
So where an office has one, its loss there is that office's vote on whether the model is worse than the start, in both directions. It does not choose among checkpoints, which would spoil it as a test.
This has tests of the rules only. One real job that was meant to show it rose by just 0.04 nats, and was handed over with or without the folder.
