# The main job through its faults, and 400 offices' answers

[Earlier tables](where-the-time-goes.md) have the method, and the job when it is calm.

## The questions that need separate machines

1. **Where does the time go now?** The fixes since release 0.5.0 changed regroupings, lagging steps, checkpoints' thin sums and rounds, and none has run at full size. `assistant-faults` on 8f9c5fa7 shows what to shorten, and whether a fix fails at that size.
2. **What do the changes for speed gain against the release?** Like machines differ twofold, so daea5802 and the changed code run in turn on the same ones, with servers capped at a gigabit.
3. **Do 400 offices get their answers, and at what cost?** `many-answers` shows the first on a real assistant. The same offices on the main job's shape and rank show what a round's step takes.
4. **Where do 400 offices' rounds end,** now that [offices with right answers keep a round company](bugs/a-later-round-undid-the-first.md)? The first run was stopped, and one machine takes many hours for it.

One machine holds two servers of this size, which show neither an exchange among sixteen, nor a regrouping's tail, nor a checkpoint's gathering. So each needs the job's own 16 servers of 8 cores, and 14 such machines for the memory of 400 offices.

## Three runs of `assistant-faults`

They ran in turn on one set of machines, once each, and every audit was clean. **All were Zen 4, and hosts took a tenth of the servers' time,** and up to 40% of one's. So the limit was about 13 trips a second, where the targets were set on Zen 5 with a limit of 24.
The faults come at fixed times, but meet other states in each run. Single faults therefore compare badly, and the saved pace is the figure to trust. Two servers were profiled for some minutes in the second run, which may be why one sat out.

| | daea5802, the release | 8f9c5fa7, the fixes | 7a271b08, with the changes for speed | target |
|---|---|---|---|---|
| Trips a second in the first calm stretch | 7.3 | 7.3 | 8.2 | |
| The limit, over that pace | 1.8 | 1.7 | 1.56 | 1.49: **missed** |
| Trips a second over all stretches with all present | 6.5 | 7.1 | 7.7 | |
| **Saved trips a second, over 1,300 s** | 2.67 | 3.40 | **4.63** | |
| The same, of the calm pace | 37% | 47% | 56% | 80%: **missed** |
| Trips undone | 1,280 | 1,398 | **1,978** | |
| The leader is killed: seconds with no trip; trips undone | 29; 423 | 13; 503 | 35; 0 | 15 and two versions: **missed** |
| A pause of 20 s | 41; 254 | 22; 248 | 9; 588 | |
| All are killed | 131; 463 | 115; 646 | 46; 984 | |
| The slowest 1% of trips after a fault, without those done again, s | 207 to 570 | 41 to 523 | 29 to 400 | 60: **missed** |
| A checkpoint, s | 76 | 55 | 28 | |
| An exchange and step, s | 10.0 | 8.2 | 7.1 | |
| `stop` returns; its model is scored, s | 257; 257 | 253; 253 | 52; 127 | 60: met, but the model comes later |
| From `resume` to the verdict, s | 463, with a round | 293 | 321 | |
| The first update, s | 115 | 138 | 129 | |
| `export`, s | 38 | 42 | 26 | |

In the third run the leader died just as a slow server came back, which had saved everything. After all were killed, the release had only eight servers back before its `stop`. In the two later runs the `resume` left 30 s of the limit, and the eight needy offices got no round.

Each change's gain by itself is in its own entry, from smaller runs: [phases](phases.md), [saves and exchanges](saves-and-exchanges.md), [the calm pass](calm-pass.md) and [quick rounds](quick-rounds.md). The calm pass's 12% here is more than the 3% that one machine showed. Hosts' noise may be the rest.

### What stands in the way

| of the third run's 1,300 s, in trips at its calm pace | |
|---|---|
| Saved | 56% |
| Done, and then undone | 19% |
| No trip at all, in eleven gaps of 9 to 46 s | 19% |
| The rest: drains, refilling, and a tier of 15 | 6% |

- **Only a merge can be salvaged,** and the merges' cover puts them five versions apart at rank 128. The pause came before its generation's first, and undid all of it.
- **Checkpoints came minutes apart,** though one now takes 28 s. The kill of all undid a whole generation.
- **Each fault costs two regroupings,** one to leave and one to return, and the second has a drain.
- Trips that were never finished before still took minutes after a rollback. They are timed from their first arrival, before the fault. All 341 that took over 100 s had been abandoned by it, and were sent again after their office's undone trips, at its pace in the data plan.
  From their last arrival they took 17 s at the median and 54 at most, and the slowest 1% of all the run's trips took 40 s. So no server holds them, and only undoing less would shorten them.

## A round's step at the main job's size

`many-answers` with 150 offices, a tenth of its notes, and the main job's shape, rank, batch and lag. The servers were other Zen 4 machines, whose trips took 1.9 to 5.3 s. One run of 4274ce97 had a clean audit.

| | steps | trips a step | anchors a step | typical, s | mean | the exchange |
|---|---|---|---|---|---|---|
| The release, in the run above, on the eight servers that it had left | 12 | 1.0 | 17.5 | 18.2 | 18.1 | 9 |
| 4274ce97 | 24 | 10.7 | 4.9 | 5.5 | 6.4 | 1.2 |

The target of 2 s is **missed.** A step waits for one pass on the slowest of sixteen servers. Lessons have since become half as long, and slow servers lend their passes, but neither has run at this size.

That run had a rate of 2e-4. A first one, of 13b50f33 at the 3e-3 that so short a job derives, ended as diverged after ten steps, with a loss of 3.91 from 3.17. Its weights were random and its batch was forced. [That batch had doubled its rate](bugs/large-batch-doubled-a-short-jobs-rate.md), and the long job learnt in all three runs.

## 400 offices' answers

One run of `many-answers` at 29d9ce99, on SmolLM2-135M-Instruct with the main job's batch and lag, and a clean audit. The machines were a third set of Zen 4. **It was stopped after 3,000 s, near the end of its second round,** so it does not show where the rounds would end. The model was rightly withheld.

| | offices | steps | minutes | prose's loss after it, from 3.387 |
|---|---|---|---|---|
| The main pass, up to its early round | 400, of which 100 left for a while | 32 | 3 | 3.154, in mid-pass |
| The first round | The 300 that were there | 566 | 23 | 3.187 |
| The rest of the main pass | 400 | 91 | 8 | 3.108 |
| The second round | 217 | about 480 | 17 | 3.120 |

By their own counts, 313 offices had then learnt all of their chats, and 7,537 of the 8,356 that were asked were right. Release 0.5.0 had 10% after its first round. In stock `transformers`, the export gave **2,020 of the 2,600 facts in a new wording,** which is 78% for a target of 90%. Of the offices that were called learnt, three had a wrong answer there.

All 100 offices that had only the second round learnt all. Of the 296 small ones in the first, 83 had wrong answers at the end, and so had the four large ones. [The second round undid them.](bugs/a-later-round-undid-the-first.md)

The two rounds took 40 minutes, so the target of 30 is **missed** on this small model already. At the main job's size their 1,050 steps would take 1.9 hours, at the 6.4 s above.

## The same, with company

One run at ea24239a, on 16 servers and 12 offices' machines of 8 cores, which cost 300 core-hours. **It ended by itself as complete, with no doubt and a clean audit,** after 73 minutes, where the servers' peak allows 4. Slow servers sat out and came back seven times.

| round | offices, with company | steps | trips | minutes | prose's loss after it, from 3.387 |
|---|---|---|---|---|---|
| None | | | | | 3.147, in mid-pass |
| 1, in mid-pass | 301 | 591 | 10,604 | 25 | 3.203 |
| 2, near the pass's end | 397 | 436 | 6,099 | 14 | 3.156 |
| 3 | 400 | 404 | 4,879 | 14 | 3.160 |
| 4 | 87 | 177 | 1,071 | 5 | 3.159 |

| asked in stock `transformers`, in a new wording | facts right | offices that are learnt | of those, with a wrong one |
|---|---|---|---|
| After round 3 | 97.3% | 399 | 23 |
| The model that was handed over | **98.4%** | 400 | 18 |

The bar of 90% is met. The export was not asked in the taught wordings. Four things are not met, or got worse:

- **The 18 offices are not named,** since a check has only the office's own wordings.
- **Passes.** The rounds' answer tokens over one pass's, and one for the main pass, give 15.3 in all. The small offices had a median of 13, and the four large ones 25 to 33.
- **Time.** The rounds took 57 minutes, for a target of 30. Lanes were busy half of the time, so a round is bound by its steps of about 2 s, and not by arithmetic. Each change of phase also left 34 to 61 s with no trip.
- **Prose** ended at 3.159, where the first run had 3.120, and no better than before the first round. The rate was also halved between the two runs, so the cause is not known.

`benchmarks.ask`, at a low priority, shared one of the offices' machines for the first half of round 4.

## The projection

[The earlier arithmetic](time-to-quality.md), with 7.7 trips a second: 0.14 of 2.01M trips take 10.2 hours, scoring 0.3, and the start and the end 0.2. The four rounds' 1,608 steps take 2.9 more at 6.4 s each, which makes **13.6 hours.** It assumes no fault, and that a 1.3B model needs as many steps as the small one.

## The whole table of 7a271b08

|  | seconds | trips | trips/s | the limit, s | times the limit |
|---|---|---|---|---|---|
| the whole run | 1971 | 8777 | 4.5 | 686 | 2.87 |
| training, all present | 714 | 5529 | 7.7 | 432 | 1.65 |
| the limit: 1,382 G multiply-adds a trip, at the servers' peak |  |  | 12.8 |  |  |

| from, s | to | servers | offices away | trips/s | anchors/s | lanes busy | a trip, s | slowest 1% | trips done again | the others, s | slowest 1% |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 193 | 378 | 16 | 0 | 8.2 | 0.0 | 98% | 17.63 | 45.75 | 0 | 17.63 | 45.75 |
| 410 | 469 | 15 | 0 | 7.2 | 0.0 | 90% | 16.03 | 38.32 | 0 | 16.03 | 38.32 |
| 519 | 546 | 15 | 0 | 6.7 | 0.0 | 92% | 14.52 | 29.45 | 0 | 14.52 | 29.45 |
| 579 | 699 | 16 | 0 | 7.5 | 0.0 | 94% | 15.91 | 52.96 | 0 | 15.91 | 52.96 |
| 746 | 791 | 15 | 0 | 7.3 | 0.0 | 93% | 15.28 | 30.90 | 0 | 15.28 | 30.90 |
| 825 | 895 | 16 | 0 | 7.8 | 0.0 | 99% | 16.35 | 111.29 | 14 | 16.20 | 101.78 |
| 955 | 1034 | 16 | 0 | 7.6 | 0.0 | 95% | 130.84 | 245.36 | 383 | 19.95 | 197.16 |
| 1036 | 1095 | 16 | 100 | 7.3 | 0.1 | 89% | 16.98 | 199.03 | 23 | 16.71 | 194.28 |
| 1164 | 1185 | 16 | 100 | 6.4 | 0.0 | 98% | 106.57 | 319.96 | 76 | 13.69 | 162.70 |
| 1185 | 1290 | 16 | 0 | 7.8 | 0.0 | 95% | 22.96 | 379.91 | 277 | 17.60 | 352.96 |
| 1340 | 1495 | 16 | 0 | 7.5 | 0.0 | 96% | 218.09 | 567.96 | 952 | 18.96 | 400.45 |

| generation | from, s | servers | no trip before it for, s | trips | undone later |
|---|---|---|---|---|---|
| 1 | 107 | 16 |  | 2012 | 0 |
| 2 | 404 | 15 | 14 | 528 | 0 |
| 3 | 493 | 14 |  | 0 | 0 |
| 4 | 499 | 15 | 35 | 302 | 0 |
| 5 | 571 | 16 | 16 | 1027 | 0 |
| 6 | 739 | 15 | 31 | 460 | 0 |
| 7 | 818 | 16 | 19 | 588 | 588 |
| 8 | 904 | 15 | 9 | 187 | 0 |
| 9 | 946 | 16 | 16 | 1045 | 405 |
| 10 | 1099 | 15 | 15 | 1 | 1 |
| 11 | 1121 | 15 | 23 | 85 | 0 |
| 12 | 1156 | 16 | 18 | 984 | 984 |
| 13 | 1336 | 16 | 46 | 1320 | 0 |
| 14 | 1629 | 16 | 173 | 238 | 0 |

| phase | 50%, s | 90% | last | computing | sending | on disk | stolen | waiting | why the last was last |
|---|---|---|---|---|---|---|---|---|---|
| first update, from the start | 139.5 | 144.3 | 146.4 | 20% | 4% | 0% | 8% | 69% | server-14: a slower machine |
| offices prepare | 70.9 | 89.2 | 91.9 | 39% | 21% | 0% | 7% | 33% | client-120: more work |
| servers check the model | 11.7 | 23.9 | 26.6 | 19% | 9% | 0% | 13% | 60% | server-2: a slower machine |
| ... and time and probe it | 37.2 | 73.8 | 75.2 | 14% | 5% | 0% | 10% | 71% | server-2: waiting |
| deciding | 1.2 | 1.9 | 2.0 | 19% | 3% | 0% | 6% | 72% | server-14: waiting |
| servers load | 4.4 | 9.8 | 10.3 | 17% | 2% | 0% | 10% | 71% | server-2: waiting |
| offices load | 21.9 | 25.7 | 28.3 | 66% | 4% | 0% | 6% | 24% | client-76: busy, like the others |
| servers meet | 10.5 | 10.8 | 10.9 | 4% | 3% | 0% | 7% | 85% | server-6: waiting |
| a version's passes (median of 64) | 16.2 | 16.4 | 16.5 | 71% | 4% | 0% | 9% | 16% | server-14: a slower machine (26); server-6: busy, like the others (10) |
| its exchange and step (median of 64) | 6.9 | 7.1 | 7.3 | 67% | 5% | 0% | 11% | 18% | server-14: a slower machine (22); server-10: a slower machine (11) |
| a checkpoint is gathered (median of 11) | 25.7 | 26.0 | 26.0 | 59% | 6% | 0% | 9% | 27% | server-14: a slower machine (3); server-10: a slower machine (3) |
| ... and stored (median of 11) | 27.8 | 27.9 | 27.9 | 58% | 5% | 0% | 13% | 24% | server-14: a slower machine (3); server-9: a slower machine (2) |
| regrouping at 401 s: met | 3.3 | 3.8 | 4.0 | 6% | 6% | 0% | 4% | 85% | server-14: waiting |
| regrouping at 401 s: updated | 13.4 | 17.9 | 28.6 | 55% | 6% | 0% | 9% | 30% | server-14: a slower machine |
| regrouping at 489 s: met | 3.7 | 4.1 | 4.3 | 5% | 6% | 0% | 4% | 85% | server-14: waiting |
| regrouping at 494 s: met | 5.8 | 14.3 | 14.4 | 5% | 6% | 0% | 10% | 79% | server-2: waiting |
| regrouping at 494 s: updated | 28.3 | 40.1 | 44.3 | 41% | 4% | 0% | 12% | 43% | server-2: a slower machine |
| regrouping at 569 s: met | 3.4 | 7.2 | 8.0 | 19% | 6% | 0% | 6% | 69% | server-5: waiting |
| regrouping at 569 s: updated | 15.4 | 25.1 | 34.6 | 55% | 6% | 0% | 9% | 30% | server-2: a slower machine |
| regrouping at 736 s: met | 4.3 | 4.9 | 5.4 | 6% | 10% | 3% | 10% | 72% | server-14: waiting |
| regrouping at 736 s: updated | 14.4 | 22.3 | 22.7 | 62% | 4% | 1% | 11% | 23% | server-0: a slower machine |
| regrouping at 814 s: met | 3.7 | 7.6 | 8.6 | 21% | 7% | 0% | 5% | 68% | server-15: waiting |
| regrouping at 814 s: updated | 16.1 | 20.7 | 28.1 | 54% | 6% | 0% | 7% | 33% | server-2: a slower machine |
| regrouping at 901 s: met | 4.3 | 5.0 | 5.8 | 35% | 4% | 0% | 7% | 54% | server-0: a slower machine |
| regrouping at 901 s: updated | 14.4 | 15.7 | 18.7 | 65% | 3% | 0% | 7% | 25% | server-2: a slower machine |
| regrouping at 943 s: met | 3.4 | 9.0 | 9.7 | 25% | 6% | 0% | 5% | 64% | server-14: waiting |
| regrouping at 943 s: updated | 14.4 | 27.4 | 30.0 | 55% | 6% | 0% | 8% | 30% | server-14: a slower machine |
| regrouping at 1095 s: met | 5.1 | 5.8 | 6.0 | 42% | 4% | 0% | 5% | 49% | server-14: waiting |
| regrouping at 1095 s: updated | 14.8 | 14.8 | 14.8 | 53% | 5% | 0% | 0% | 41% |  |
| regrouping at 1109 s: met | 12.2 | 12.5 | 12.7 | 13% | 6% | 0% | 4% | 77% | server-10: waiting |
| regrouping at 1109 s: updated | 26.0 | 29.0 | 35.2 | 36% | 6% | 0% | 6% | 52% | server-2: a slower machine |
| regrouping at 1153 s: met | 3.4 | 7.8 | 8.7 | 22% | 6% | 0% | 6% | 65% | server-12: waiting |
| regrouping at 1153 s: updated | 14.5 | 24.2 | 27.2 | 55% | 6% | 0% | 8% | 30% | server-2: a slower machine |
| regrouping at 1336 s: met | 0.7 | 1.3 | 1.6 | 2% | 9% | 0% | 2% | 87% | server-6: waiting |
| regrouping at 1336 s: updated | 8.4 | 12.7 | 18.9 | 64% | 3% | 0% | 6% | 27% | server-2: a slower machine |
| regrouping at 1623 s: met | 8.7 | 9.1 | 9.1 | 11% | 6% | 0% | 7% | 77% | server-0: waiting |
| regrouping at 1623 s: updated | 73.4 | 80.0 | 81.0 | 24% | 5% | 0% | 8% | 63% | server-7: busy, like the others |
| scoring at 122 s, of 400 offices | 40.4 | 59.3 | 60.7 | 78% | 2% | 0% | 10% | 10% | server-1: a slower machine |
| scoring at 182 s, of 19 offices | 7.7 | 10.9 | 10.9 | 88% | 4% | 0% | 3% | 5% | server-15: more work |
| scoring at 1198 s, of 8 offices | 23.5 | 79.7 | 79.7 | 86% | 4% | 0% | 1% | 9% | server-5: more work |
| scoring at 1518 s, of 400 offices | 67.4 | 83.2 | 97.1 | 63% | 3% | 0% | 5% | 28% | server-14: waiting |
| scoring at 1562 s, of 81 offices | 19.4 | 34.4 | 58.9 | 52% | 2% | 0% | 4% | 42% | server-1: more work |
| scoring at 1597 s, of 3 offices | 12.0 | 17.5 | 17.5 | 12% | 2% | 0% | 1% | 85% | server-3: waiting |
| scoring at 1676 s, of 355 offices | 88.3 | 109.2 | 125.1 | 50% | 3% | 0% | 8% | 38% | server-14: waiting |
| scoring at 1803 s, of 94 offices | 15.6 | 105.3 | 105.8 | 41% | 2% | 0% | 6% | 51% | server-9: waiting |
| scoring at 1854 s, of 352 offices | 54.5 | 85.4 | 89.7 | 54% | 2% | 0% | 8% | 36% | server-14: waiting |
| scoring at 1885 s, of 74 offices | 37.0 | 55.2 | 58.1 | 44% | 2% | 0% | 4% | 50% | server-14: more work |
| scoring at 1923 s, of 10 offices | 7.8 | 17.2 | 17.2 | 16% | 2% | 0% | 7% | 76% | server-13: waiting |
| `stop` | 52.0 | 52.0 | 52.0 | 7% | 7% | 0% | 6% | 80% |  |
| ... until its model is scored | 106.7 | 124.7 | 126.5 | 53% | 3% | 0% | 5% | 38% | server-1: waiting |
| from `resume` to the verdict | 313.0 | 321.2 | 321.3 | 34% | 3% | 0% | 6% | 57% | server-10: waiting |
| `export` | 26.2 | 26.2 | 26.2 | 0% | 24% | 0% | 28% | 48% |  |

| a step's seconds | loans | coding | reduce | optimizer | gather | adding |
|---|---|---|---|---|---|---|
| typical | 0.15 | 0.22 | 3.08 | 0.59 | 2.78 | 0.10 |
| slowest 1% | 0.54 | 0.69 | 5.87 | 1.62 | 4.33 | 1.01 |

| 1123 traced trips | typical, s | slowest 1% | share |
|---|---|---|---|
| the office computes | 1.39 | 3.90 | 9% |
| waits for its own cores | 0.00 | 5.00 | 2% |
| hands its tensors to the link | 0.06 | 0.24 | 0% |
| waits for the server's forward pass | 8.53 | 24.40 | 53% |
| waits for its backward pass | 5.82 | 17.79 | 36% |

| in training, all present | the cores' time | Mbit/s out; in | disk busy |
|---|---|---|---|
| servers | compute 74.3%, idle 9.7%, steal 9.5%, others 2.1%, loop 1.4%, tier 1.3%, brief 0.6%, python 0.4%, merge 0.3%, fold 0.1%, step 0.1% | 144; 143 | 1% |
| offices' machines | idle 66.8%, compute 23.8%, steal 5.3%, others 3.1%, loop 0.9% | 16; 11 | 1% |
| what lanes wait for | exchange 1.7%, offices 5.9%, repeats 0.6%, versions 1.4% |  |  |

| server | peak, T/s | s a trip | trips | lent | lanes busy | computing | sending | on disk | stolen | waiting | GiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| server-4 | 0.91 | 1.55 | 432 | 0 | 100% | 90% | 4% | 0% | 2% | 5% | 16.2 |
| server-5 | 1.80 | 1.56 | 428 | 0 | 99% | 84% | 4% | 0% | 4% | 8% | 15.6 |
| server-3 | 1.00 | 1.65 | 404 | 0 | 100% | 85% | 3% | 0% | 7% | 4% | 15.5 |
| server-15 | 0.66 | 1.70 | 393 | 0 | 98% | 87% | 4% | 0% | 2% | 7% | 16.4 |
| server-11 | 1.63 | 1.71 | 404 | 0 | 97% | 86% | 4% | 0% | 3% | 8% | 15.6 |
| server-7 | 0.93 | 1.71 | 395 | 0 | 100% | 86% | 4% | 0% | 5% | 6% | 16.0 |
| server-13 | 0.86 | 1.76 | 399 | 0 | 100% | 87% | 4% | 0% | 3% | 6% | 15.8 |
| server-8 | 1.44 | 1.76 | 371 | 0 | 100% | 82% | 3% | 0% | 9% | 6% | 15.7 |
| server-0 | 1.56 | 1.81 | 345 | 1 | 91% | 76% | 4% | 0% | 6% | 14% | 16.8 |
| server-6 | 1.42 | 1.85 | 367 | 0 | 99% | 86% | 4% | 0% | 5% | 6% | 16.2 |
| server-12 | 0.91 | 2.07 | 342 | 4 | 98% | 76% | 4% | 0% | 10% | 10% | 15.3 |
| server-1 | 0.87 | 2.19 | 305 | 21 | 100% | 73% | 2% | 0% | 20% | 5% | 15.1 |
| server-9 | 1.29 | 2.25 | 307 | 0 | 97% | 74% | 4% | 0% | 11% | 11% | 15.5 |
| server-14 | 1.01 | 2.69 | 259 | 0 | 99% | 71% | 4% | 0% | 15% | 10% | 15.5 |
| server-10 | 0.81 | 2.76 | 233 | 3 | 86% | 60% | 5% | 0% | 12% | 23% | 16.1 |
| server-2 | 0.59 | 6.38 | 145 | 57 | 75% | 32% | 1% | 0% | 40% | 27% | 13.5 |
