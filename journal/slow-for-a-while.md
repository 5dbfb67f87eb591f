# A server, or all offices, slow for a while

## The problem

In [the third table's run](where-the-time-goes.md#the-third-table), lanes were 88 to 94% busy for two minutes. Fourteen servers' lanes were full all that time. The other two had been judged slow, had lost their offices, and stood idle for 60 and 125 s.
Their hosts did take 20 to 50% of their time for a while, but for most of those minutes they took 1 to 15%.

| cause | the rule now |
|---|---|
| A server stayed without work for a minute, however briefly it had been slow | It is tried again 15 s after its last slow report. If it is still slow, that doubles up to the minute |
| It was then judged by the pace from before its rest. Two reports take 2 s, and a pass at this size as long, so it could be sent away again before it had finished one | Lanes forget their pace after 10 s with no pass |
| A generation began with the pace of the last one's drain, whose lone passes look slow. One server began at 5.3 s a trip, and was taking 2.3 by the time its offices had left | Every generation forgets it. Before, only a server that had missed one did |

## What each gains

`python -m benchmarks.studies.slow_spells` has eight simulated servers at the main job's times, and counts four minutes' trips. Means of three seeds. A calm tier makes 1,913.

| one server is four times as slow | trips lost, with a minute's rest | with 15 s, doubling |
|---|---|---|
| For 10 s | 55 | 15 |
| For 40 s | 61 | 56 |
| For good | 219 | 222 |

The simulator's servers report their true pace at once, so it cannot show the other two rules. They ran only together with the first, in [the fourth table](where-the-time-goes.md#the-fourth-table), where lanes were 94 to 100% busy. One server there became five times as slow. It kept working for three quarters of the time, and was told to sit out only as the job stopped.

**Not built.** An idle server could time made-up passes, as one that sits out does. But every step waits for that server, and would take longer in each such trial. Offices' own trips show the same, and are not wasted.

## Offices that are all slow

An office that does not answer its credit counts as stalled, and others get its room. If all are slow, that repeated every 4.5 s, at twice the server's pace, and the trips then came together. [A drain](stop-and-start.md#a-drain-of-three-minutes) waited for all of them.
The same study slows every office's passes, from 0.2 s. One seed each. The eight servers hold at most 72 trips when all is calm.

| most trips held; trips made | passes of 4 s, for 20 s | 5 s, for 40 s | 9 s, for 9 s |
|---|---|---|---|
| Stalled credit goes to others at once, as it did | 119; 621 | 157; 751 | 176; 498 |
| Never | 100; 615 | 123; 727 | 98; 503 |
| **No quicker than the lanes could have used it** | 117; 607 | 126; 743 | 113; 483 |

The second row would let nine frozen offices stop a server until they were cut off. The third costs one to two seconds of the tier's work in each spell. What is still held above 72 is mostly what it takes to keep lanes busy while trips are that long at their offices.
