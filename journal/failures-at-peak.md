# Deaths, pauses and slow servers at peak

[server-loss.md](server-loss.md#the-first-death-of-a-large-job) says what a death undoes. This page is about the time that a fault costs.

## The measure

`python -m benchmarks.many_offices DIR 48 --paces 0.05 0 --seconds 27 --fault KIND:WHOM`, with `server.memory_mib=64` and `train.window=2`. Kills and pauses had four servers and a lag of 2, and slow servers three and none.
A trip lasts from its first try to its tensor 4, so one that had ended before the fault and is done again counts as a new one. A slow server's sleeps are ten times as long, and its process is stopped for nine tenths of the time.

Old and new ran in turn, three times each, on 32 cores with six such clusters at once. Nothing rolled back.

| the slowest 1% of trips, s | before | now |
|---|---|---|
| Calm | 2.4 to 2.7 | 2.4 to 2.9 |
| A follower is killed | 8.4 to 9.0 | 8.9 to 9.8 |
| The leader is killed | 8.5 to 9.8 | 8.3 to 9.1 |
| A follower is paused | 17.8 to 18.5 | 14.7 to 16.2 |
| The leader is paused | 17.6 to 19.2 | 15.4 to 16.9 |

The target was three times calm and 6 s, or about 14 s. **Pauses miss it.** On a crowded machine one took 18.2 s, and another 13.5.

## A pause

The tier gave a frozen server up after 6 s, but its offices waited for 10. They now dial another server at 6 s, and move if that answers while theirs is still silent. That is the whole gain above.
Moving sooner was not built: the tier outlives a shorter freeze, and all of that server's trips would be lost to it.

What is left is not the regrouping, which takes under a second. An office first sends again what no merge had taken, two or three trips here, and those are over 4 s of the tier's work.
Sending the interrupted trips first might meet the target, but would only move the wait to trips that this measure does not count. A real cure would keep an office's gradients for trips whose server half was salvaged, but it holds only their sum.

## The real adapter's size

Four servers on three cores, with 46M weights, `learns_a`, a merge at each version and no checkpoint yet. The leader was killed after merge 10, merge 9 was salvaged, and the next generation began 6.2 s later. One run.
The sums of A took 1.9 s of the merges' thread in ten merges, against 40 s of the steps' thread.

## A slow server

A server was left out only while versions took under 5 s. But with a large adapter its own step makes them longer, so it stayed for good.

| simulated trips a second, with passes of 0.3 s and steps of 1 s | calm | one at a tenth, before | now, once it sits out |
|---|---|---|---|
| 3 servers, no lag | 4.5 | 1.6 | 3.2 |
| 3 servers, a lag of 2 | 5.0 | 3.3 | 3.3 |
| 16 servers, no lag | 22.4 | 8.0 to 8.7 | 20.1 |
| 16 servers, a lag of 2 | 26.5 | 25.0 | 25.0 |

**Dropping that limit was too simple.** At rank 128 on sixteen real machines, a server was 6.7 times slower for a while after it had joined. It was left out, and let back in 50 s later, and the two regroupings cost 100 s for nothing.

So the cost is now weighed. A regrouping took about 45 s there: a drain, a save of 1.2 GB, and the next start. It is taken to be three saves at 100 MB a second, and at least 5 s.

- A slow server stays until the others' lanes have waited that long, by their own reports. Whatever it then does, the loss is about twice the best choice's at most.
- A cold start waits that long for servers that are loading. Four had needed 37 s, and joined in a regrouping of their own.
- No drain begins while a checkpoint is open. One had stood still for 26 s until the earlier commit.
- Cuts are spaced by that estimate too. Each generation had measured its saves afresh, and so made its first two 35 s apart.

**The estimate is too low at rank 64.** The next run on those machines had that rank, no server sat out, and no checkpoint held the steps up for long. But the start waited only its usual 20 s, for a server that needed about 33,
and its joining cost about 40 s. A save of 0.6 GB took 18 s there, and 44 to 51 s beside busy lanes. A regrouping's time should be measured and kept in the registry, which is not built.

The first seconds are as before. With real processes, three servers kept 53 to 55% of their pace over the 27 s after a follower slowed, and 45 to 50% after the leader did. Its share is 30%.

| tried | result |
|---|---|
| Regroup at once, and not when its offices have left | In the simulator, from 0.08 worse to 0.16 better over the first 30 to 80 s. With real processes 49% against 62%, in one crowded run each. Not kept |
| The leader's early handover, for any server | Mostly no change. Not kept |

Not built: a joining server still fetches the drain's checkpoint while the others wait, which took 13 s more at that size.

## A scoring with nobody there

A changed order of events showed an old fault. Where offices take turns, a new generation scored its start before any office was back. That marked it as scored, so its real scoring held up every save, salvage and join, for 270 s in the simulator.
It now waits for the first office.

## Huge pages

A step makes several fresh tensors of the whole block. With `THP_MEM_ALLOC_ENABLE=1` those operations took half as long alone, and a trip at rank 128 had 1,400 page faults and not 20,000.
But a whole step took 1.7 and 2.3 core-seconds against 2.5 and 2.1, on a busy machine. That showed no gain, so it is not set.

## The pause again

One more run of a paused follower, on three shared cores: the slowest 1% took 21.3 s, against 2.8 when calm and a target of 14.4. All 48 offices were welcomed within a second of the 6 s of silence, so the regrouping is not the cost.
240 trips that had been begun before the pause were run after it, five for each office: those in flight, those since the last merge, and replays. The three survivors ran about 20 a second. That is 12 s, and the last trip of the queue waits for all of it.
The target leaves room for about half of them. Only a generation that outlives a member would spare the survivors' own, which are three quarters.
