# Where the time goes

## The question that needs separate machines

In the main job at its full size, how far is each phase from the hardware's limit, who is last, and what do the machines wait for? And what is overlap worth against lockstep there?
One machine holds two real servers, which show neither a version's waits nor a tail. So it needs the job's own 16 servers of 8 cores, and 16 such machines for the memory of 400 offices.

## How it is measured

`python -m benchmarks.apart prepare assistant --only whole --seconds 420`, then `start`, `gather` and `table`. The job is the long one, with its own settings and random weights.
In the slice a server is killed and comes back, and a quarter of the offices leave and return. The job is then stopped, and resumed with a limit, so that it has a round, a verdict and an export.

- **The limit** is a trip's multiply-adds at the servers' peak for int8. A frozen weight counts twice, an adapter's weight and attention three times, and the head once. Each server timed its peak just before, in a loop on registers on all its cores.
  Most made 1.8 T a second, which is four real cores of Zen 5: the eight are threads. No link or disk comes near binding.
- **Shares** are of the cores' time, read from /proc each second, until 90% had finished. *Sending* is the event loop, the kernel's network and the tunnels between the machines. *Stolen* is what the host gave to others. *Waiting* is idle.
- Machines are virtual, and servers are capped at 1 Gbit/s. The four largest offices had four cores each. **The others shared a machine with 32 more,** so the offices' rows overstate a real office's time about fivefold.

## The first table

One run of cf470a0e's product, with a clean audit. It derived rank 64, and a lag of up to 3.

| | seconds | trips | trips/s | the limit, s | times the limit |
|---|---|---|---|---|---|
| The whole run | 885 | 5,775 | 6.5 | 228 | 3.9 |
| **Training, all present** | 260 | 3,861 | **14.8** | 153 | **1.7** |
| The same in lockstep, on the same machines just after | 131 | 1,006 | 7.7 | 38 | 3.5 |

The limit is 25.3 trips a second, at 1,303 G multiply-adds each. A real job is nearly all training, so the second row is its figure: a billion tokens would take 37 hours, against a limit of 21.

| phase | 50%, s | 90% | last | computing | sending | stolen | waiting | why the last was last |
|---|---|---|---|---|---|---|---|---|
| Offices prepare | 41 | 47 | 53 | 54% | 7% | 5% | 34% | A crowded machine. The waiting is that of the four with room |
| Servers check, time and probe the model, meanwhile | 35 | 51 | 51 | 13% | 4% | 6% | 77% | A slower machine. The work has one thread |
| Deciding | 0.8 | 1.0 | 1.1 | 29% | 2% | 1% | 68% | |
| Servers load | 5.9 | 6.9 | 13 | 47% | 1% | 2% | 50% | Not found. It was idle, and was being profiled |
| Offices load, meanwhile | 29 | 32 | 38 | 69% | 3% | 1% | 27% | A crowded machine |
| **A server's first update, from the start** | 102 | 107 | 110 | 20% | 3% | 5% | 72% | It waits for the last office. The tier's first came at 97 |
| The first scoring, beside training | 23 | 34 | 36 | 75% | 2% | 10% | 12% | A slower machine |
| A version's passes (median of 42) | 8.7 | 8.8 | 8.9 | 72% | 4% | 4% | 20% | No tail: a version closes on whatever is done |
| Its exchange and step, beside the next one's passes | 5.0 | 5.1 | 5.2 | 69% | 4% | 5% | 22% | All wait for the slowest |
| A checkpoint is gathered, beside training (median of 7) | 19 | 19 | 19 | 48% | 5% | 5% | 43% | Likewise. It is stored after 27 s |
| From a server's death to an update | 24 | 25 | 34 | 26% | 4% | 3% | 67% | A slower machine |
| From the regrouping for its return, after 27 s to drain and save | 18 | 21 | 24 | 31% | 3% | 6% | 59% | A slower machine |
| The scoring of a `stop` | 37 | 52 | 53 | 48% | 2% | 9% | 41% | More work: one office's 15 passes, each behind a queue |
| **`stop`** | 99 | 114 | 114 | 33% | 3% | 6% | 59% | 22 s to drain, 26 to save, 13 for an earlier check, and that scoring |
| A round of one office's 12 chats | 81 | 81 | 81 | 2% | 2% | 2% | 94% | Twelve steps of one trip, each with a whole exchange |
| From `resume` to the verdict | 182 | 195 | 196 | 26% | 5% | 6% | 64% | That round, two checkpoints and a scoring |
| `export` | 24 | 24 | 24 | 0% | 24% | 2% | 74% | One machine fetches and checks |

No phase spent 0.5% on the disk.

| training | trips/s | lanes busy | a trip, s | the slowest 1% |
|---|---|---|---|---|
| All present | 15.6 | 100% | 9.8 | 21 |
| After the death and the return | 13.6 | 93% | 16 | 167, for trips that spanned both |
| A quarter away | 13.9 | 94% | 10.4 | 22 |
| Lockstep, all present; a quarter away | 7.7; 6.2 | 51% | 14; 18 | 61; 58 |

| in training, all present | the time |
|---|---|
| Servers' cores | Passes 71%, **idle 16%**, stolen 5%, the step and merge 4%, the event loop and the network 3.5%. Links carried 147 Mbit/s |
| What lanes waited for | Offices 5%, the exchange 1%, versions 0.3%. In lockstep: versions 36%, the exchange 15%, offices 6% |
| Offices' machines | Idle 78%, computing 17% |
| A trip, at its office | Waiting for the server's forward pass 55% and backward pass 38%, computing 5%, its own cores and link 2% |

## What it shows

- **The servers are the limit, and they mostly compute.** On one of them, the int8 products' inner loop took 49% of all cores, and the rest of the passes 32%.
- Its cores were 11% idle while all four lanes were in a pass. The GIL was held for 31% of the time, two thirds of that by the passes' own Python.
- The lanes' 5% of waiting for offices is three servers. Their hosts took half of their time for a while, so they lost their offices, and stood idle for up to 70 s after they had recovered.
- Overlap is worth 2.0 times lockstep.
- An office hashed the base model three times, which was 45% of its time to start.
- A server took 12 to 13.7 GiB.

## The second question

Regroupings no longer save a checkpoint, rounds send only what is wrong, and the start, the step and a server's memory have changed. The benchmark also has the rank of a real billion tokens, 128. What is the table now? It needs the same machines.

## The second table

One run of 7c9945e3 at rank 128, with a clean audit. **These were other machines, and far slower:** Zen 4, with 54% of the first run's peak. Hosts took a fifth to a third of three servers' time.
So its seconds do not compare with the first table's, and it does not show what any change gained. It shows the job on a slow, uneven tier, where it did badly. The offices left sooner, at 0.6 of the slice.

| | seconds | trips | trips/s | the limit, s | times the limit |
|---|---|---|---|---|---|
| The whole run | 1,288 | 1,517 | 1.2 | 112 | 11.5 |
| Training, all present, with the filling of two generations | 92 | 573 | 6.2 | 42 | 2.2 |

The limit is 13.6 trips a second. A trip took 15 to 17 s, and the slowest 1% took 30 s, or 293 across a regrouping. No stretch with a quarter away was free of a drain.

| phase | 50%, s | 90% | last | computing | sending | stolen | waiting | why the last was last |
|---|---|---|---|---|---|---|---|---|
| Offices prepare | 53 | 67 | 71 | 51% | 7% | 4% | 38% | More work, on a crowded machine |
| Servers load | 5.4 | 35 | 39 | 13% | 2% | 8% | 78% | Three slower machines, which missed the first generation |
| Offices load | 20 | 27 | 31 | 60% | 3% | 2% | 36% | A crowded machine |
| A server's first update, from the start | 127 | 288 | 308 | 31% | 3% | 7% | 60% | Those three waited for a drain. The tier's first came at 113 |
| A version's passes (median of 9) | 27 | 27 | 28 | 34% | 2% | 5% | 59% | Most of these were in drains |
| Its exchange and step | 13 | 13 | 14 | 32% | 4% | 5% | 59% | All wait for the slowest |
| A checkpoint is gathered (median of 4) | 31 | 32 | 32 | 39% | 5% | 9% | 46% | Likewise. It is stored after 51 s |
| From a server's death to an update | 42 | 51 | 56 | 38% | 5% | 7% | 50% | They met after 12 s, and then saved. 269 trips were undone |
| From the regrouping for its return, **after a drain of 190 s** | 16 | 24 | 29 | 60% | 3% | 6% | 31% | The one that returned |
| The scoring of a `stop` | 65 | 99 | 102 | 52% | 2% | 7% | 39% | A slower machine |
| `stop` | 142 | 178 | 182 | 37% | 3% | 6% | 55% | 80 s to drain and to finish two checkpoints, and that scoring |
| A round of two offices, in 22 trips | 167 | 264 | 264 | 1% | 3% | 2% | 94% | The shares are the offices'. Each step took 24 s, with a third of the servers' cores at work |
| From `resume` to the verdict | 406 | 428 | 465 | 32% | 3% | 8% | 56% | That round, and a scoring of 124 s |
| `export` | 36 | 36 | 36 | 0% | 26% | 2% | 72% | |

In training the servers' cores went to passes for 75%, were idle for 11% and stolen for 7%. A server took 14 to 17 GiB.

- **Two drains took 330 of the run's first 550 s.** [Their three causes](stop-and-start.md#a-drain-of-three-minutes) were then mended, but only in the simulator.
- In both runs, the round after `resume` called only the first one or two of the eight offices that needed it. The others were still loading again for the new limit.

## What stands in the way

| | measured | what binds |
|---|---|---|
| Training, within twice the limit | 1.7 and 2.2 times | The products' inner loop is half of the cores' time. [Handing over the GIL](idle-cores.md) idles 11 to 16% |
| The first update, in a minute | 97 and 113 s; 74 s on four servers with 20 offices on a machine | Crowded offices time themselves for 35 to 70 s. Then the slowest server loads, and all touch gigabytes of new memory |
| `stop`, in a minute | 114 and 182 s; 79 s in lockstep | A drain, a checkpoint and some 1,200 held-out passes, one after the other. Scoring beside the save was not built |
| The release's 7.6 GiB | 13.7 at rank 64, and 17 at 128 | Graphs, three checkpoints and about ten copies of the adapter. No run shows what summing beside the step saved |
| A server whose host slows it for a while | Idle for up to 70 s more, about 1.5% of the pace | Nothing times a server that has lost its offices, unless it sits out |

## The third question

The job has never run at rank 128 beside release 0.4.0, and the second table's long drains were mended only in the simulator. On the same machines, what is the pace of this version, of the release and of lockstep? Does a join still stall the tier, and what does a round cost?
A join's drain and a round's steps wait for the slowest of 16 real servers, which one machine cannot hold. So it needs the job's own 32 machines: once to find what binds, and once more after the changes.
The servers' machines then each run `splitlap plan`, to show how much of its error is the machine that it times.

## The third table

One run of daea5802's product and one of release 0.4.0 just after it, on the same machines, with clean audits. All were Zen 5, with a limit of 23.5 trips a second. Hosts took a fifth of two servers' time.

| | daea5802, rank 128 | the release, rank 16 |
|---|---|---|
| Trips a second, all present; times the limit | 10.8; 2.2 | 9.5; 2.5 |
| With a quarter away | 11.4 | 7.1 |
| Lanes busy | 90 to 98% | 57 to 64% |
| A trip, s; the slowest 1%, before any fault | 13; 32 | 13; 40 |
| The first update; `stop`, s | 109; 154 | 132; 53 |
| A server's memory, GiB | 16 to 20 | 5.5 to 7.6 |

| phase of daea5802 | 50%, s | 90% | last | computing | sending | stolen | waiting | why the last was last |
|---|---|---|---|---|---|---|---|---|
| Offices prepare | 47 | 56 | 69 | 54% | 7% | 4% | 34% | A crowded machine |
| Servers load | 4.8 | 25 | 28 | 14% | 1% | 4% | 80% | Two slower machines, which missed the first generation |
| A server's first update, from the start | 115 | 181 | 182 | 33% | 3% | 4% | 60% | Those two joined after a drain of 25 s |
| A version's passes (median of 27) | 12.6 | 12.9 | 13.0 | 71% | 5% | 2% | 22% | |
| Its exchange and step | 8.1 | 8.1 | 8.3 | 65% | 5% | 3% | 27% | All wait for the slowest |
| A checkpoint is gathered (median of 5) | 46 | 47 | 48 | 60% | 6% | 4% | 30% | Likewise. It is stored after 62 s |
| From a server's death to an update | 39 | 47 | 49 | 34% | 3% | 3% | 60% | They met after 5 s, and then saved |
| From the regrouping for its return, after a drain of 37 s | 12 | 15 | 24 | 44% | 4% | 4% | 47% | The one that returned |
| The scoring of a `stop` | 33 | 46 | 84 | 56% | 2% | 5% | 37% | A slower machine |
| `stop` | 103 | 116 | 154 | 35% | 4% | 4% | 58% | A drain, two checkpoints, and that scoring |
| A step of a round (median of 8) | 13.1 | 13.2 | 13.8 | 39% | 5% | 3% | 53% | Forty anchors' passes, and then the exchange |
| From `resume` to the verdict | 273 | 294 | 296 | 26% | 5% | 3% | 66% | A round of eight steps, a checkpoint and two scorings |
| `export` | 38 | 38 | 38 | 0% | 24% | 8% | 68% | |

- **Joins no longer stall the tier for minutes.** The servers held 140 to 180 trips throughout, and the two drains took 25 and 37 s.
- A trip took a server 1.0 to 1.3 s, and 1.4 to 1.9 while a checkpoint or a scoring was under way. Up to a third of the cores then stood idle under busy lanes.
- Lanes waited for offices 7% of the time. All of that was three servers that [had been slow for a while](slow-for-a-while.md).

## The fourth table

Four arms ran in turn on one set of machines, once each, and every audit was clean. **All were Zen 4,** with a limit of 13.1 trips a second, so these seconds do not compare with the third table's.
Hosts took 4 to 8% of the servers' time, and the most in lockstep's arm, which flatters overlap a little. The slices were not repeated.

| `assistant`, 260 s | c0741fdf, rank 128 | release 0.4.0, rank 16 | lockstep (0b9bb825), rank 128 | target |
|---|---|---|---|---|
| Trips a second, all present | **8.1** | 6.4 | 4.8 | 1.6 times lockstep: met, at 1.69 |
| Times the limit | 1.6 | 2.1 | 2.5 | 2: met |
| With a quarter away | 7.9 | 3.1 | 3.0 | 90% remains: met, at 97% |
| Longest without a trip then, s | 0.9 | 53 | 14 | 5: met |
| Lanes busy, all present; a quarter away | 100%; 100% | 72%; 46% | 59%; 51% | 95%: met |
| A trip, s; the slowest 1% | 18; 37 | 20; 44 | 28; 114 | |
| The first update, s | 160 | 145 | 110 | 60: **missed** |
| `stop`, s | 101 | 74 | 95 | 60: **missed** |
| A server's memory, GiB | 16.4 | 6.8 | 15.4 | |

The pace is 1.26 times the release's, so the goal of three times over all of the text is **missed**. The slice is early in its job, where anchors weigh little.
In training, the servers' cores went to passes for 81% of the time, and to the exchange, the loop and the kernel for 8%. They were idle for 6%, where the second table's like machines had 11%, and stolen for 5%.
No server [was left idle as slow](slow-for-a-while.md), though they differed by 1.6 times. That may only mean that none was slow enough.

`whole` then ran on dc24df96, for 360 s. By then one server's host took half of its time, and it was five times as slow as the others. The tier made 7.6 trips a second with all present, which is 1.5 times that hour's limit, and 6.7 with a quarter away, which is **88%**.
Lanes were 94 to 99% busy. With its death and its join, the slice kept 5.2 trips a second. A server took up to 18.4 GiB.

| phase | 50%, s | 90% | last | computing | sending | stolen | waiting | why the last was last |
|---|---|---|---|---|---|---|---|---|
| Offices prepare | 55 | 77 | 113 | 44% | 6% | 10% | 41% | A slower machine |
| Servers check, time and probe the model, meanwhile | 45 | 90 | 104 | 16% | 3% | 9% | 72% | Not found. It was mostly idle |
| Servers load | 5.5 | 40 | 41 | 10% | 2% | 8% | 79% | Two slower machines, which missed the first generation |
| Offices load | 22 | 31 | 51 | 52% | 3% | 6% | 39% | A slower machine |
| **A server's first update, from the start** | 184 | 247 | 275 | 27% | 3% | 8% | 62% | Those two. The tier's first came at 174 |
| A version's passes (median of 20) | 16.9 | 17.1 | 17.2 | 77% | 4% | 5% | 14% | |
| Its exchange and step, beside the next one's passes | 7.4 | 7.5 | 7.9 | 74% | 5% | 5% | 15% | All wait for the slowest |
| A checkpoint is gathered (median of 5) | 29 | 30 | 30 | 63% | 5% | 10% | 22% | Likewise. It is stored after 41 s |
| From a server's death to an update | 29 | 40 | 45 | 47% | 2% | 9% | 42% | The slow server. They met after 4 s, and then saved |
| From the regrouping for its return, after a drain of 32 s | 15 | 28 | 29 | 61% | 3% | 12% | 24% | The slow server |
| The scoring of a `stop` | 55 | 66 | 89 | 73% | 2% | 4% | 21% | More work |
| **`stop`** | 173 | 199 | 206 | 35% | 3% | 4% | 58% | It met a scoring, whose last few offices took until 118 s in three goes. Then came its own |
| From `resume` to the verdict | 177 | 205 | 213 | 40% | 3% | 4% | 52% | A checkpoint and two scorings of all offices |
| `export` | 47 | 47 | 47 | 0% | 24% | 23% | 53% | |

**No round ran,** though the stop had named offices that needed one. The job was resumed with 30 s to go, and made no trip in them. Probably the offices were still loading, but that was not traced. So a round's step was timed only in the third table.

| what stands in the way | measured | what binds |
|---|---|---|
| The pace | 1.5 to 1.6 times the limit | Passes, which have 77 to 81% of the cores. Hosts take 5 to 8%, and 6 to 7% is idle |
| The first update, in a minute | 109 to 174 s | The last of 400 crowded offices, then the slowest server's loading, with the others idle |
| `stop`, in a minute | 101 to 206 s | A drain of 20 s, and 400 offices' held-out passes, for a minute. A scoring that is under way doubles it |
| A death | 29 s to the next update, and 374 trips undone | The save that follows it, during which no trip is accepted |
