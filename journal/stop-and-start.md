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
