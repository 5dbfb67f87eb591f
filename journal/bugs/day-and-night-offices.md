# Offices whose hours never overlap can end a healthy job as diverged

**Found by** the second independent test of the offices. One office worked by day and three by night, each with its own answers. Two runs of five ended as diverged when the three came back. Two of four longer ones completed with some answers never right, which chats that copied each other may also have caused.

**Cause.** Groups that never meet are never mixed, so each turn makes the model worse for the others. Their first score after it looks like a ruin.

**Fix for the ending.** A rise ends a job early only if the offices that see it have got through their work at least half as fast as the job since the best. Offices with no work left always have. Otherwise the job goes on, and is scored again when their turn ends. The hand-over is as before.

**Test.** `test_offices_that_come_back_after_anothers_turn_do_not_end_the_job`, and the one after it. On the real programs, with Adam and a score at each change of turn, the job below had ended as diverged when the night offices came back. It now completes, in one run. Its model was poor, with three answers of four never right, which is the open part.

**Cost.** A real ruin that only returning offices can see goes on until they have caught up.

**Still open: the model favours the larger group.** Four offices on pythia-14m, each with one answer, 400 rows and 40% misleading cues. One works by day and three by night. The table has the day office's right answers from the export, in stock `transformers`, one run each. The others' were 100% unless it says otherwise.

| tried | turns | right, % |
|---|---|---|
| All work together | | 100 |
| The reserve as it is | 5 | 0 |
| The whole rate for both groups | 5 | 0 |
| A reserve of 80% of what the others have left, with the rate cut or whole | about 15 | 0, 0 |
| The same, with the larger group at a third of the rate | about 15 | 100, but 0 for one night office |
| A reserve of 93%, at the whole rate, two seeds | about 35 | 100, 100 |
| The same, with four times the rows | about 35 | 20 |

With no misleading cues, or two offices in each group, today's rule gave 100%. Short turns help only while each is a few steps, and a turn takes half a day. So no cap serves a job of real size, and none was kept. The likely cause is that the optimizer scales each turn's steps alike, however small its errors.

**The last fix that was left, tried.** Each step also took every absent office's last mean gradient, on both blocks. That had [lost to the reserve](../absent-offices.md) for late offices.
It ran in one process with the product's layers and optimizers, with no codec or lateness. Each group has the same number of turns, the night group last, and the rate is cut as today unless it says otherwise.
The mean keeps 0.8 of itself at each trip, unless it says otherwise. A weight of 1 is what the office would have had if present. The day office's right answers, in %, at two seeds:

| added | rows an office | turns a group | right |
|---|---|---|---|
| All work together | 1,600 | | 100, 100 |
| Nothing | 1,600 | 3; 8 | 0, 0; 0, 0 |
| A weight of 1 | 1,600 | 3; 8 | 25, 0; **100, 100** |
| The same, keeping 0.5; 0.9 | 1,600 | 3 | 34, 65; 0, 0 |
| At the whole rate: a weight of 1; 0.3 | 1,600 | 3 | 0, 0; 0, 0 |
| A weight of 1.5 | 1,600 | 1; 2; 3 | 0, 0; 0, 0; **100, 100** |
| A weight of 2 | 1,600 | 3 | 100, 0 |
| A weight of 1.5 | 6,400 | 3 | 0, 0 |
| A weight of 1, keeping 0.5 | 6,400 | 3 | 0, 0 |

It helps only while a turn is about 20 steps or fewer, at a weight that suits that length. With turns of 44 steps it did nothing, and half a day is thousands. A fixed gradient cannot push back harder as the model forgets.
It would also need a copy of the gradient for each office in every checkpoint. It was not kept. [Shifts](../shifts.md) came next.
