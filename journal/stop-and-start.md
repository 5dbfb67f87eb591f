# Stopping and starting at the real size

## Where the seconds go

From the event logs of row 3 in [real-size.md](real-size.md): 16 servers and 400 offices, each of which scores one micro-batch.

| to the first update | seconds |
|---|---|
| The offices start, and time their boxes and links. The servers time themselves meanwhile. | 25 |
| The job is resolved | 3 |
| The servers load, against a target of 20 | 14 |
| The last office has loaded, with about 28 offices on each machine of 8 cores | 49 |
| The first trip, among the first scoring's passes | 10 |

So half of that wait comes from offices that shared machines. The largest office had its own cores, and loaded in 6 s.

| `stop` | seconds |
|---|---|
| The accepted trips end | 14 |
| The last checkpoint is committed | 3 |
| It is scored | 22 |

Scoring took one server under 5 s and another 20, since offices are placed by their text: they had 3 to 35 offices each. With deep cuts it was 1 to 52.

## Shortening the scoring

| option | result |
|---|---|
| Score fewer offices, or return before the scores are in | Rejected. The last scoring decides which checkpoint is handed over. |
| Drop trips that have not begun | Rejected. They have been accepted. |
| Lend held-out passes | Not built. It would also serve a job's own end, but a lender must prove that it has the weights of that very round. |
| **Move idle offices while the trips drain** | Chosen. It needs no new message, and the moves hide behind the drain. |

In the simulator, with one large office on one server and 24 small ones on the other, each scoring eight micro-batches. Seconds for a stop:

| | round trips of 0.2 s | of 1 s |
|---|---|---|
| No moves | 26.2 | 37.0 |
| Moves, and the verdict waits for a moved office | 16.5 | **42.2** |
| The scoring also waits up to 5 s for them to arrive (chosen) | 16.5 | 30.2 |

The second row lost on slow links because late offices scored in a second round, after all the others. Waiting up to 15 s before the scoring was tried first, and charged all of that for one office that died on its way.
All 25 offices scored in each.

By the logged paces, even servers would score the real size in 12 s, against 19.5 on the slowest. That makes a stop about 33 s, **which still misses 30**, and with deep cuts about 27 s in place of 33. Both are arithmetic.
A job at its defaults scores eight micro-batches at each office. With one layer there its stop would take about two minutes, in place of three.

## Loading

phi-1_5 on two shared cores, in processor seconds:

| timing a layer | the int8 probe of every cut | the probe for tensor 1's bits | loading, with its own probes |
|---|---|---|---|
| 5.8 | 9.8 | 3.3 | 7.8 |

The third ran after the last office had come, and now runs while they are awaited. Loading repeats it, for 3.2 s, and that was left.

## Scoring's share of a job

This is arithmetic. A job has about 17 scorings at the least, and each has 3,200 forward passes of 0.4 trips. That is 1.1% of the main job's two million trips.
More come only at gaps of 30 times a scoring's length, and held-out passes then get at most every other turn, which bounds them near 1.5%. Nothing was changed.

## Again, with an assistant at rank 128

One run on 16 servers with 400 offices took 138 s to its first trip, and 100 s to stop.

| to the first trip | seconds | cause |
|---|---|---|
| The job is decided | 85 | Offices shared machines, 28 on 8 cores, and their median took 62 s to time itself. The one with its own cores took 24. |
| The first generation | 28 | 20 of them were the wait for four servers that lost half of their cores' time to their hosts. Letting those in later cost 40 s. |
| The first trip | 25 | The offices loaded, fetched the block and scored the base. |

| processor seconds, phi-1_5, one run each | before | after |
|---|---|---|
| A server's probe of the cuts: now about five of them | 13.2 | 7.7 |
| Its probe for tensor 1's bits, which now shares the exact states | 5.4 | 3.2 |
| Its loading, which no longer repeats either | 10.8 | 4.6 |

A box now makes no more trials once they have taken 2 s. Servers that miss a start because they are loading wait up to 30 s and join together: three that came 7 s apart cost the simulator one regrouping, in place of three.

**The stop.** I took the eight held-out micro-batches for its cause, and bounded a scoring at 524,288 tokens. That helps a job at its defaults, but the benchmark had set one already.
With sleeping passes and 75 offices, 59 of a stop's 77 s were scoring, and most of that the 16 micro-batches on which each office counts its right answers. All were free-form, so they showed nothing. An office now ends that check after eight answers that are neither right nor near, unless it teaches one more than once.
Offices with many fixed answers still send up to 16. In the real run half of the offices had scored after 14 s, and the last after 41. Lending held-out passes would shorten that tail, and is still not built.

## After the first full table

[That run](where-the-time-goes.md) took 97 s to its first update, and 114 s to stop.

**The model's digest.** An office checked the base model when it introduced itself, before it loaded, and after. On a crowded machine that was 28 of its 63 s, and on its own cores 5.2 of 11.8.
A process now reads each file once, and trusts that for five minutes unless the file's stamp changes. The stamp has the time of the last change, which no program can set.

**The order of held-out passes.** Servers were busy for the first 25 s of the scoring, and nearly idle for the other 27. An office sends one micro-batch at a time, and each waited behind all the other offices'. So one with 15 had most of them left when the rest had finished.
The office with the most still to send now goes first. Seconds for a stop in the simulator, where every eighth office scores eight micro-batches and the others three:

| a pass takes | 0.3 s | 0.6 s |
|---|---|---|
| In the order of arrival | 29.1 | 41.6 |
| By an office's whole number | 27.8 | 42.5 |
| **By the number that it has left** | 26.2 | 37.3 |

Lending held-out passes would not have helped: the tail was no server's queue.

## A drain of three minutes

In [the second table's run](where-the-time-goes.md), two regroupings for a server that joined took 140 and 190 s from the last trip accepted. Both generations had begun with a scoring. Three things added up:

1. Offices took 5 to 10 s to answer their credit, since they were scoring. So they counted as stalled, and their credit went to others, until nearly every office had some. Servers accepted 25 trips each on average, in place of 9.
   An office that scores no longer counts as stalled there. In the simulator, with 120 offices whose passes take 6 s, the most trips under way fell from 120 to 64.
2. The drain then shared the lanes with held-out passes, turn by turn. Trips now go first in a drain. That was not timed.
3. The last 45 to 60 s were one server's. It now [borrows](lent-passes.md#in-a-drain).

No real servers have run these three. Offices that are all slow for another reason can still draw too much credit.

## A server that misses the start

In both full runs after 0.5.0, the first generation had 15 of the 16 servers. In the second the job was decided at 90 s. Half of the servers had loaded 8 s later and the last 40 s later, and the tier went on without that one at 121 s.
Its join then stopped the others, and all 16 trained only from 219 s. After all were killed, two took 46 and 67 s to load, and that cost another regrouping. Those servers' hosts took a third of their time, and yet they were mostly idle.

| change | loading phi-1_5's shape on four cores, s |
|---|---|
| **Keep the int8 weights that the probe lays out** while the offices are awaited. They depend on no key of the job | 3.3, 3.3, 2.5 before; 1.2, 1.3, 1.0 after |
| **Fewer meetings of the threads.** A probe converted a megabyte at a time on all cores, and the head was rounded in 400 pieces. Each piece waits for the slowest core, some 30,000 times in all. Pieces now grow with the threads, and the head has one | With the probe, as at a restart: 5.9 before, 4.0 after |
| The same, with one of the four cores shared with a busy program | 9.1, 8.0 before; 4.9, 5.4 after |

**Beginning with the offices that are ready was not built.** Half of them had loaded after 22 s and the last after 29, and the servers met after 24. So it could gain 5 s of 148.
The first 90 s are the offices', 33 to a machine. Timing itself takes an office 8.5 s of one core, or about half of that with one trial of each part, and loading 1.3. The servers' probes run meanwhile already.
So **a first update within a minute is still missed,** and on these machines what binds is their crowded offices.
