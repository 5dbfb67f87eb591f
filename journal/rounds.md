# Rounds of answers

## The problem

A job fixed each office's steps before it had measured anything. One pass over 128 loosely packed micro-batches left a third of a small table wrong
(`bugs/few-chats-have-too-few-steps.md`), and several rules guessed how to make up for that: answer weights, prominence, a weight for latecomers, going last, and no lag for a job with chats.
`chat_epochs` cured most cases, but the operator had to guess it, and every office paid.

A study in one process showed that teaching the chats again after the main pass, until each office passes a check, gave the worst office 96 to 100% in seven cases.
`verdict-by-office.md` has the check. This page has the rounds.

## The design, and what was set aside

| question | chosen | set aside, and why |
|---|---|---|
| How does a round begin? | As a generation. The leader that ends one writes the pupils into the history, and the next tells each its numbers in the Welcome. | A message within a generation. The data plan's clock, the pipeline's lag, the crew and each session's work would all have needed a reset, and a restart, a salvage and a resume each a rule. A round needs a drain and a checkpoint for its check anyway, and the regrouping adds 0.3 s on one machine. |
| What does a number mean? | Round *n* is the epoch 1,000,000 + *n*, with an epoch's indices. Each part of a snapshot has its chats in its first few. | Indices that count only chats. A lost snapshot's parts have no chats, so the later ones' numbers would change their meaning. |
| Is a round owed? | No. It ends without a pupil that has gone, and *complete* ignores it. One that has sent an eighth since its call goes on with the rest later. | Always carrying the rest over: an office that never sent could regroup the tier for ever. Never doing so: with shifts shorter than a round, each began a new one at the whole rate, and none ended. |
| What if the office's terms allow fewer? | It offers fewer, and sends no number beyond them. | Declining the job. Every office with a `max_epochs` would have declined every job. |
| A limit | The last tenth, by whoever is wrong then. The main pass has what they leave. | Rounds after the limit, which breaks the deadline. |
| The cut | The job's. | The shallowest. An office would have to load another model for each round. |

A faulty office that claims wrong answers gets at most `train.rounds` passes, while anchors hold the others, and they count again after each. It could have as many steps by claiming more text.

## What they teach

`python -m benchmarks.studies.absences DIR CORPUS PATTERN`, on pythia-14m with real nodes. **One run each, with one seed,** on two to four busy cores. Each cell is the worst office's exact answers in stock `transformers`, and prose's gain in nats.
"Before" is the same run's checkpoint before its last rounds. The runs were made as the code grew: † had the earlier anchors, and in all of them a round began at the whole rate.

| pattern | before | after | rounds | prose's cost |
|---|---|---|---|---|
| `few`: 102 chats an office † | 38%; .222 (release 0.4.0's own run) | 100%; .220 | 1 | 1% |
| `few`, in sync mode | 47%; .213 | 100%; .209 | 2 | 2% |
| `mixed`: each office has notes too | 26%; .217 | 100%; .211 | 2 | 3% |
| `half`: one joins at half time | 89%; .214 | 100%; .211 | 1 | 1% |
| `restart-in-round`: both servers are killed | 35%; .215 | 100%; .212 | 1 | 1% |
| `deep`: four offices at a cut of 4 † | | 100%; .190 | 1 each, in two pairs | not measured. Release 0.4.0 had .212 with two such offices |
| `limit`: 200,000 tokens | | 100%; .195 | 1 | |
| `long-groups`: two shifts with noisy labels, with 64 steps a round | 100% | 100% | 2 or 3, all in vain | |
| `late`: one comes when the others have finished | 99%; .211 | 100%; .209 | 1 | 1% |
| `drowned`: 102 chats an office among 3M tokens | 33%; .357 | 100%; .353 | 2 | 1% |

On the final code, `early` and `resumed` gave 100% with no round, and prose .205 and .211. Release 0.4.0 had .217 in `early`.
Not run: `zones`, and any second seed. `groups` was stopped after 8 minutes, since a round is several times as long as its shifts of 30 s.

**Rounds were dear,** [until later](cheaper-rounds.md). Each step had up to three anchors at each server, however small its batch, so a round's trip took 3 to 15 times as long as one of the main pass.
With 64 steps a round in place of 128 that would halve, but it has had only the one run above.

## An office that vanishes

`fees` vanishes with no warning, near the end or at half time. Its exact answers:

| | `gone` | `gone-at-half` |
|---|---|---|
| Release 0.4.0, which allowed it no lag | 100% | 72% |
| A lag of 2, with rounds only at the end | 76% | 54% |
| A lag of 2, with a round at a quarter and at half of the job | 100% | 100% |

So a job with a lag has those early rounds. They cost prose: its gain was .210 and .204 with them, and .219 and .218 without, though the anchors and the frozen layer also changed between those runs. A job with no lag has none, and keeps its answer weights.

## What each old rule was worth

| rule | fate | evidence |
|---|---|---|
| No lag in a job with chats (`teaches_answers`) | Deleted | 24 and 18 points for an office that vanishes, as above. It cost a large job up to half its pace. |
| A latecomer's answers weigh double; a small office goes last sooner | Deleted together | Without both, `half` has 89% before its round and 100% after. It was not run with them in this release. |
| An office that is far ahead waits | Kept | Without it, the data plan spreads that office's last few trips over the whole job, so anchors never hold its prose. Rounds teach only chats. |
| An office that is far behind goes last; a crew's own batch and decay | Kept | They serve prose of its own kind too. |
| Answer weights, and prominence | Kept, and not run without | They are all that an office has if it vanishes from a job with no lag, and at half time that is only 72%. |

## What went wrong on the way

- **A merge's cover counted repeats.** 32 chats are too few to hide their words, so their sum waits. Three passes made it 96, and it was merged. A round now begins by counting the waiting sum as no cover.
- **Early rounds used up an office's calls.** An office now keeps most of them for the end.
- **A regrouping that waited for returning offices called nobody,** and the next generation asked for it again. It now waits before it decides.
- **An absent shift was overwritten,** from 91 right of 128 to none, while the other's round was cut short at a high rate. Its next round mended that. So the ending waits for an office that has not checked since the last round.
- **Rounds chased single answers.** On SmolLM2-135M-Instruct, with eight offices whose questions look alike, the first round left 1 of 282 wrong. A round for that one undid 3 of another office's, and the next 12. SOAP steps as far for one wrong answer as for all, so a round's rate is now the pupils' worst odds of wrong to right, and at least a fifth. That has not cured it. In one run with that rate, a gentle round for 4 wrong answers cost another office 15 of its 21, and it took five rounds and 22 minutes to get all 282 right. A second run needed one round and 10 minutes, since its main pass left only one office wrong. Both exports gave 80 of 80 unseen questions in stock `transformers`, where release 0.4.0 gave 52. Not tried: calling an office that has slipped together with the pupils whose round undid it.
- **A round's first steps can wreck the model for a while.** In the first of those runs, a checkpoint early in a round had most answers of six offices wrong, and the round's end had 278 of 282 right. A warm-up was not tried.
- **Thirty pupils had a batch of one,** and in the simulator a trip queued for 22 s. The batch now has room for every pupil.

## The simulator

`python -m splitlap.lab.simulator 0 2000 --rounds` draws chats of six kinds, terms, faults, hours and late consents. No seed waited for an office in vain. Two failed otherwise: 917 by that queue, and 1013 since the status's total left out what a round had retired.
Both pass with their fixes. The other 1,998 were not run again after those, or after the lower rate. Seeds 2000 to 2199 pass on the final code.

## A faulty office was awaited anew after each round

`test_system_rogues.py` timed out. The leader's suspects lasted one generation, and each round is one, so an office that was paused as faulty was awaited again after every round, while its own wait before dialling doubled. Seven rounds took over 300 s.
The rounds' book now carries the suspects, with what is left of their wait, from one round to the next. Ten runs of that test, with seven rounds each, took 27 to 32 s.

## Three seeds of four patterns

At b3cae5ef, on real nodes with pythia-14m, `late`, `early`, `resumed` and `restart` of `benchmarks.studies.absences` gave every office 100% in three seeds each, and were handed over. Prose gained 0.200 to 0.212, so the rounds cost it under 1%.
