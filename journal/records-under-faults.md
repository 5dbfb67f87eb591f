# Records under faults

The audit and the simulator share the product's own idea of what happened. `benchmarks/record/` is
a second opinion: it records a real cluster under overlapping faults, and checks the record with
code that imports nothing from splitlap.

```sh
python -m benchmarks.record 1 chats feedback away   # SEED FEATURE..., which --help lists
python -m benchmarks.record 1 chats feedback --doctor
python -m benchmarks.record --again runs/record/NAME
```

It exits 0 if every promise held, 1 if one broke, and 3 with no verdict. A run has three to five servers, four
offices, etcd and a random model of four layers. It takes about 4 GB of memory, up to 1.5 GB of disk,
and 4 to 10 minutes on busy cores. The seed fixes the job and the draws, but not the timing, so the
faults differ between runs. `tap.py` alone wraps the product's insides: mend it there when they move.

## What is checked

| promise | check |
|---|---|
| once | Each micro-batch is once in each block, by the logs, by what its office was told, and by the last ledger. Each line of text has a token of its own, and is learnt no more often than its epochs. **Each sum that an optimizer was given is recomputed** by stock transformers, from the surviving trips and anchors. So is the sum that waits in the last checkpoint. |
| fresh | Ages within K at the server, by the office's own changes of weights, and in merges. Lags within the age and `max_lag`, for anchors too. Gradients are recomputed on the weights that the logged lag names, and no other lags may fit a sum's error. |
| saved | The weights are rebuilt from the surviving steps alone. Every server starts every generation from those, and the export equals them. Nothing that an office or `status` called saved is ever missing later, and no client half lacks its server half. After a server's death, offices are welcomed only to a committed step. A regrouping that keeps every member undoes nothing. |
| private | A planted word and its token ids are in no decrypted message of an office. Neither that word, nor samples of activations, anchors and contributions, are on a server's disk. Excluded text is not sent. |
| accepted | No trip, anchor or contribution without credit, nor a trip over the window. One ending for each trip on a live session. No drop as stale within K. Logged peaks within the budget. |
| complete | Each line that was not held out, withdrawn or retired is in both blocks for every epoch. |
| rounds, feedback | A round has only chats, each once, and there are at most `train.rounds`. Good answers are weighted up and bad ones down, and their recomputed loss has the hold to the starting model. |

A sum may be off by 0.3 of its shortest gradient. That unit is at least 0.003 of its longest and
0.0001 of the sum, and the report counts gradients that are too short to see. The second floor was
added after seed 3: a sum of 1,561 gradients, 35,281 long, was off by 0.29. Its median gradient was
20 long, and the error along any one above the first floor was under a tenth of it.

`--doctor` forges a sound record, as with a trip or an anchor twice, a lag denied, or another
export. The checks found 25 of 25 forgeries of seed 2, and 32 of 32 of seed 5.

## Runs

Seeds 1 to 3 ran on 1c1a22ae, 4 to 9 on b877c9a6, and 10 on b565f4cf. Seeds 1 to 5 had about 1.8 times
today's text, and no second spell of faults for the rounds. All but `sgd` use SOAP. Faults are kills,
SIGTERM, pauses, cut and reset links, and old and empty disks, of servers, offices and etcd.

| seed | features | K | faults | generations | salvages, rollbacks | saved | anchors | worst sum, in gradients: server, shared | result |
|---|---|---|---|---|---|---|---|---|---|
| 1 | chats feedback away | 10 | 15 | 11 | 1, 1 | 3,307 | 839 | 0.006, 0.038 | Held, but for 7 pairs that were too long for the job, as its ending said. They are shorter now |
| 2 | sgd sync cuts rereads | 0 | 14 | 6 | 0, 4 | 2,176 | 0 | 0.000, 0.002 | Held |
| 3 | rank chats feedback rereads resume | 10 | 23 | 13 | 4, 1 | 3,509 | 662 | 0.013, 0.083 | Held, with 585 client halves left waiting |
| 4 | sync chats feedback away | 0 | 17 | 11 | 4, 0 | 3,325 | 866 | 0.002, 0.008 | Held |
| 5 | cuts learns_a chats feedback away sqlite | 10 | 14 | 10 | 1, 2 | 3,325 | 913 | 0.003, 0.096 | Held |
| 6 | one_layer chats away tight | 4 | 20 | 17 | 2, 4 | 1,904 | 356 | 0.003, 0.001 | Held |
| 7 | wide lanes slow | 2 | 15 | 5 | 2, 0 | 346 | 106 | 0.011, 0.165 | Held |
| 8 | sgd resume tight rereads | 4 | 20 | 7 | 1, 2 | 1,300 | 0 | 0.000, 0.001 | Held |
| 9 | compact chats feedback away | 10 | 24 | 19 | 3, 1 | 1,850 | 1,260 | not checked | Held, and ended as diverged |
| 10 | chats feedback | 4 | 29 | 14 | 5, 2 | 1,850 | 359 | 0.004, 0.018 | Held |

Two things were seen that break no check:

- **More than "the last few" client halves can wait.** Seed 3 ended as complete with 17% of them in
  no weight, 546 of the 585 from rounds. Its shared block also took no step from merge 19 to 133,
  over nine generations. With several epochs, or in a round, each generation forgets the waiting
  sum's cover, which is the likely cause.
- **Rounds that gained no answer cost the prose.** In seed 9 the held-out loss went from 5.32 to 5.52
  during the last rounds, with no answer right. The model is random, and there was no calm control.

### After the rewrite of deaths, joins, rounds and the lag

Seeds 12 to 14 ran on ba080515, 15 on 1e1c7ec9, and 16 and 17 on e9fa791a. With `large`, a join
needs no checkpoint. `deaths` kills a member of each new generation or brings one back, with any disk.
Seed 11 was lost to a mistake in the set-up.

| seed | features | K | faults | generations | salvages, rollbacks | saved | anchors | worst sum, in gradients: server, shared | result |
|---|---|---|---|---|---|---|---|---|---|
| 12 | deaths large long | 4 | 10 | 10 | 1, 4 | 3,750 | 0 | 0.000, 0.000 | **A join undid 65 trips.** The rest held |
| 13 | chats large three | 4 | 16 | 9 | 0, 3 | 2,023 | 405 | 0.001, 0.010 | Held, with 410 client halves left waiting |
| 14 | deaths large five chats | 10 | 10 | 13 | 4, 2 | 2,039 | 379 | 0.005, 0.036 | Held, with 463 left waiting |
| 15 | deaths large three | 2 | 6 | 6 | 0, 3 | 1,256 | 0 | 0.000, 0.000 | Held |
| 16 | large | 4 | 18 | 8 | 3, 1 | 1,256 | 638 | 0.007, 0.023 | Held |
| 17 | deaths large five | 4 | 5 | 5 | 3, 0 | 1,256 | 0 | 0.000, 0.000 | Held |

- **Two members of a long, large job rolled back when a third joined.** They confirmed a last merge
  that neither had kept, since a tier of two exchanges no waiting sums. That is mended. The check of regroupings was
  added for this, and run on every record. Seed 12 had no notes of deaths for the check of welcomes.
- **With rounds, a fifth of the client halves ended in no weight,** as in seed 3.

No rollback went behind a join without a checkpoint, since a commit followed each before any death.
`--doctor` found 26 of 27 forgeries of seed 17. It missed a denied lag: see below.

### Deaths after joins, slow servers, and wrong lags

Seeds 17 to 19 ran on 49b71b71, 20 on 8d50593f, and the rest on cf51eb09. With `joins`, members stop
at their first step after a join without a checkpoint, and are killed there. In seed 17 they did not
stop yet, and the commit came first, after 0.3 s. Seeds 21 and 22 were ended early to mend that.

| seed | features | K | faults | generations | salvages, rollbacks | saved | anchors | worst sum, in gradients: server, shared | result |
|---|---|---|---|---|---|---|---|---|---|
| 17 | joins large | 4 | 3 | 4 | 1, 1 | 1,256 | 0 | 0.000, 0.000 | Held |
| 18 | sync large | 0 | 24 | 9 | 6, 0 | 1,256 | 72 | 0.001, 0.006 | Held |
| 19 | chats feedback | 10 | 28 | 21 | 7, 3 | 1,978 | 665 | 0.003, 0.022 | Held once the checker knew two new rules, with 436 left waiting |
| 20 | laggard large long | 4 | 2 | 5 | 0, 0 | 3,750 | 0 | 0.000, 0.000 | Held. A follower and then the leader sat out within 5 s, and came back. Nothing was undone |
| 23 | joins large | 2 | 4 | 5 | 1, 1 | 1,256 | 2 | 0.001, 0.009 | Held, with a rollback behind a join |
| 24 | sync joins large | 0 | 4 | 7 | 2, 1 | 1,256 | 0 | 0.000, 0.000 | Held, with one join salvaged and one rolled back |
| 25 | chats feedback large | 2 | 34 | 22 | 3, 2 | 1,943 | 808 | 0.001, 0.006 | Held, with 424 left waiting |
| 26 | joins large three | 10 | 4 | 5 | 0, 2 | 1,256 | 4 | 0.002, 0.020 | **One office's contribution was on the servers' disks.** The rest held. No join was without a checkpoint |

- **A waiting sum can be a single office's.** In seed 26 the last checkpoint's was one contribution of
  five micro-batches, and the sampled bytes of its payload were in all three copies.
- **The sums' tolerance hid wrong lags, so the earlier runs do not show that logged lags are true.**
  With every lag of seed 17 denied, it noticed 1 of 286 versions: the median sum was off by 0.03 of a
  gradient. Now an error above 0.00001 of a server's sum is fitted by what other lags would change,
  and that may not remove half of it. This noticed all 286, and no other version.
  It also fitted rounding in nine sums of seeds 25 and 26, by under 0.001 of a change in seed 26, so the
  fit must now take a tenth of one. Both then passed it, and all 149 denials in seed 26 were noticed.
- **Seed 19 first failed on 119 sums.** Every rated answer is now held to the starting model, and a
  chat's anchor has at most a trip's weight in a merge. The checker follows both, with the same tolerance.

`--doctor` found 27 of 27 forgeries of seed 17, 30 of 30 of seed 18, and 33 of 33 of seed 19.

## With locked sums

Another tester ran seeds 27 to 37 while [sums were being locked](locked-sums.md). They added restarts of all servers, a backup, an office under Wine, and the recomputing of offices' scores. Three planted faults were found: a key on a disk, a sum that was opened twice, and a score of stale weights.

| seed | it found | since |
|---|---|---|
| 27 | 591 of 1,985 client halves waited at the end, which is not "the last few" | *Complete* now says that a round's halves wait too. The behaviour is unchanged |
| 27 | Other lags fitted one sum better | The checker's own: two like gradients cancelled. It now leaves such a fit out |
| 30 | **A locked sum was applied 9 steps late, with K = 2** | Fixed in 88afd828 |
| 32, 36 | **20 saved client halves were dropped,** since no office that could open them came | Invites carry one secret, since 9a3770f8. Those of 0.4.0 do not |
| 36 | **With `chat_epochs`, chats served as prose anchors,** and escaped the cap on their weight | Fixed in 972e9279 |

## On the release's code

A third tester ran these at 3bfdca3f.

| seed | features | K | faults | generations | saved | anchors | result |
|---|---|---|---|---|---|---|---|
| 39 | chats feedback rank windows | 4 | 30 | 15 | 1871 | 793 | held |
| 36 | amnesia three sqlite chats feedback sync | 0 | 3 | 10 | 881 | 449 | held |
| 27 | chats feedback rank | 10 | 23 | 18 | 1966 | 566 | held |
| 40 | joins large --doctor | 10 | 4 | 4 | 1256 | 0 | held |
| 43 | deaths five | 4 | 4 | 5 | 1256 | 0 | held |
| 31 | blackouts windows three | 4 | 3 | 6 | 1256 | 3 | held |
| 38 | strangers three sqlite learns_a | 4 | 1 | 2 | 542 | 189 | held |
| 41 | sgd cuts resume | 4 | 19 | 10 | 1884 | 0 | held |
| 42 | tight rereads away one_layer | 2 | 16 | 10 | 1446 | 91 | held |
| 44 | wide lanes laggard | 10 | 2 | 2 | 346 | 0 | held |

Seed 41 ended by saying that the offices' layers had not learnt, though the checker saw 13 steps of them. Plain SGD counted no steps, so with frozen servers a resumed job even ended as failed. It now counts them, which changes no weight. Seed 41 then held with the right ending, and the other nine were not run again.

No run logged a `refuse`. Seed 36 ended with 881 server halves and 875 client halves. All of its epochs' text was in both blocks, so the six are taken to be a round's, but its folder was gone and a repeat showed no gap.

## A leader that missed a stop

In one of three runs of the suite side by side, `test_one_sick_server` (seed 10) never stopped. The leader's disk hung, and it trained on for 220 s after the order was in the registry. It let its own offices go 12 s after one of its commits, so its looks had ended there.
By reading, the cause is this. A look's first read of etcd brings the commit too, and what the server had seen was noted only after that. A commit of its own in between made the registry look outdated, and the report of that lists the disk's copies, which hung.
What it has seen is now noted first. A test in test_slow_answers makes that order, and fails without the change. The fault test is unchanged, and the record was not taken again. A registry that really is outdated, beside a hung disk, would still end the looks.

## What the record cannot see

- Whether the model is good. This one learns none of its answers.
- SOAP's own arithmetic and its moments: only what it is given, and that its changes are all that
  moves the weights. SGD's steps are checked in full.
- The weights under the default codec, or in less than fp32.
- Whether an anchor's target came from the right weights, and how long A's gathered sum waits.
- The size of a rating's weight, which is taken from the wire, and with `cuts` under SOAP the scale of each shared layer.
- Refusals under overload. `tight` filled 97% of a budget, but offices were told `Busy` once in all these runs.
- Memory beyond what servers log, traffic between servers, TLS, and whether a copy was fsynced.
- A rank that grows, rehearsal, limits, hours, retired micro-batches, large folders' parts, a second
  job, pseudonyms, a real Windows, GPUs, loss of power, and more than four offices.
