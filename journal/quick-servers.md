# Servers as quick as a GPU's

**Nothing here ran on a GPU.** One was asked for twice, with `benchmarks.gpu_speed` ready, and none came.

[quick-tier.md](quick-tier.md) has what came later: the default path, and the overloaded tier. Set `SPLITLAP_LANE_PROCESS=1` for the figures here.

## The problem

An H200 could compute about 290 trips of phi-1_5 a second, by arithmetic. With passes that made a GPU's calls to torch and no arithmetic, release 0.4.0's server carried 26 to 29.
The event loop and the lane share one interpreter. Every call to torch gives up the GIL and must queue for it again, so a pass of 45 ms took 200 and more.

## The benchmark

`benchmarks.quick_servers` keeps TLS, the protocol, the offices' client, contributions, merges, anchors and checkpoints real.
For each pass it runs the product's own worker on 24 layers of 32 channels, with as many trips, and the same for each step. So a change in the number of calls shows.
It gave the release 28.0 trips a second, as the first study had.

It leaves out the GPU's own time, and the real size of the server block: its model has three layers. So a version's sum and weights, which cross to the lane's process, are 2 MB and not 52.

On an idle machine of 32 AMD cores, in alternate runs of 20 s. The server had four cores and its 100 offices four more, and the four rows ran side by side.

| trips a second | release 0.4.0 | now |
|---|---|---|
| The lane in its own process | 28.0, 32.4, 35.0 | **162.9, 173.1, 164.7** |
| That, but the step does not hold the loop | | 150.2, 147.0, 150.2 |
| That, on shaped links of 20 to 50 Mbit/s | 26.5, 29.3, 34.0 | 138.2, 143.0, 148.3 |
| The lane in the server's process, as is still the default | 30.1, 37.1, 36.1 | 32.2, 36.1, 33.2 |

So all of the gain needs the process: without it the lane is 96% busy queuing for the GIL, whatever the loop saves. With it the loop takes 4.6 to 4.9 ms a trip, against 12 to 15, and is 80% busy. The lane is 86% busy. At most 55% of the budget was held.
These are at rank 16 with a merge in every version, as the first study was. With rank 64 and a merge in every version, one crowded run made 63, where rank 16 made 84 to 97.

## What each change gained

On four crowded cores, with the offices on the same four. Single runs, which differ by 20% among themselves.

| | trips/s | the loop's ms a trip |
|---|---|---|
| Release 0.4.0 | 28 | 9.4 |
| Before these changes, with anchors gathered from every office | 20, 22 | 13.8, 14.9 |
| A process for the lane, passes of up to 32, and the channel's changes | 94 | 8.1 |
| Passes that fill, and fewer tallies | 84 | 7.5 |
| Messages read in place, and cheaper tallies | 97 | 6.7 |
| The step holds the loop | 85 | 6.5 |

From the third row on, that machine's other work hid the differences.

**The channel.** A trip's bytes alone, on loopback, in three stretches of 300 trips each:

| | the server's ms a trip |
|---|---|
| Before | 3.1 to 3.2 |
| One join a message, decryption into one buffer, no waking of the reader for each fragment | 2.0 to 2.5 |
| That with fragments of up to 128 or 256 KiB | 2.2 to 3.0 |
| Of up to 1 MiB | 1.8 to 2.3 |

So most of the 1.8x that a first study gave to large frames came from what each small read set off: a wake of the reader, a pause of the socket, and a poll. Their own gain is within this machine's noise.
Fragments stop at 256 KiB, which a link of 40 Mbit/s carries in 50 ms, since no heartbeat passes one and a peer can make us hold one. Each end names its largest in the handshake, and a peer of 0.4.0 names none.
OpenSSL's buffers never shrink, so bytes still go through them 64 KiB at a time.

**Tallies.** One that had not changed was counted again at every poll. We did not keep running totals: a tally depends on the time, through each office's silence, and a wrong one can close a merge too early.
A shard now counts at most every 5 ms for each 40 sessions at work, and looks only at trips that are old enough to matter. Tallies fell from 19% of the loop's time with the GIL to 9% of its whole time. Those two are not quite alike.

**Filling passes.** We chose no timer. A pass that is not full waits for the last of its kind to end, so a forward and a backward pass alternate, and each takes what has gathered. An idle lane never waits.
Backward passes have 6 trips in the server's process, and 23 in their own. The rule's own gain was not separated from that of the larger limit.

In the simulator, 471 of 474 further seeds with queued passes kept every promise. Three with loans, and passes of 16 slow trips, missed its bound on a trip's time: 24 to 29 s. Such scenarios miss it as often with no queue (5 and 2 of 52, against 3).

**Chats and lengths.** A run of the layers costs the host 45 ms, and a pass made one for each length of trip and of chat. In its own process a lane pads them together, until the padding passes 4,096 tokens. For passes of 20 trips, with three chats in a trip of chats:

| trips of chats | runs of the layers, before and after | tokens computed for each one sent |
|---|---|---|
| 8% | 3.7, 1.0 | 1.06, 1.20 |
| 50% | 17.6, 2.0 | 1.09, 1.87 |
| all | 24.4, 2.0 | 1.09, 2.34 |

Trips of different cuts still run apart, since a shared layer's gradient is evened for each trip. A GPU counts as taking no time, so no job derives such cuts for one.

**The step.** Beside the busy loop SOAP's calls took 240 ms, while every backward pass waited. With the loop held still they take 50. That gained 10%. It is held only on a lone server with no lag, and for 80 ms at most.

## Where the gradient goes

| option | |
|---|---|
| Each pass's gradient crosses through the host | 52 MB at rank 16 and 415 MB at rank 128, for 55 ms of a GPU's work |
| CUDA's handles between processes | No copy, but no mock can test them, and a dead owner leaves the tensor undefined |
| **The lane's process keeps them, and sums those that the server names** | Chosen. One sum and one set of weights cross for each version, as plain bytes |

The audit's checksums are taken where a gradient is made and where the sum is stepped, so they cover the new hop. A lane that is lost takes an open version's sum with it, whose trips have had their tensor 4.
So the server starts again, as after a hang, and the tier salvages or rolls back. `test_system_lane_process.py` kills one, and freezes one, just after it has added a gradient, and counts every micro-batch in the final weights.

## Not built

- **Kept graphs for passes of several trips.** By our estimate a trip's graph is about 1 GB in bf16, and an office answers after about a second. At 150 trips a second that is more than an H200 holds, and without a lag a version is over before the answer comes. Gradients also return singly, so a graph would have to be cut by trip. It could save a third of the passes' arithmetic for the trips that fit. Time a GPU first.
- **A batched step** is in `benchmarks/quick_servers/batched_step.py`, for `gpu_speed` to time. Its change differs from today's by 8e-7. It is slower on a processor.
- **Reading only when enough has come** (`SO_RCVLOWAT`). A real link brings a tensor in packets, and the stream shaper in pieces of 43 KB. A busy loop reads more at a time by itself, but that was not measured with real packets.

## The tier

Four servers whose passes sleep 6 ms a trip, and 400 offices at skew 0.7 on shaped links. The largest has 35 Mbit/s, 190 ms and 0.5% loss, and sleeps 0.17 s a trip for its computing. Steps sleep 50 ms, which is a guess.
The keys are derived: rank 128, a window of 18, a lag of 4, and a merge in every sixth version. Two runs of 40 s each, on 16 idle cores:

| | the largest office's uplink | hours for a billion tokens |
|---|---|---|
| Overlapped | 95%, 96% | 8.7, 8.7 |
| Lockstep, with its derived window | 56%, 56% | 14.6, 14.3 |

**That is 1.7x lockstep's pace, and the target was 4x.** The link binds, and lockstep already keeps it 56% busy, since the largest office sends its share of a batch at once. No overlap can then give over 1.8x.
Predicted uploads would halve the bytes, but the recipe rightly refuses them: their coding would make the box the limit, at 0.30 s a trip against the link's 0.25.

Nothing had to be mended for this. At a quarter of the width and of the links' rates (`--narrow`), release 0.4.0 also kept that link 99% busy, at its rank of 16.
A real server block at rank 128 sends 22 times as much between servers in each step, which this leaves out.

**A wrong first reading.** The first runs gave the largest office 9 to 12% of its link, and 80 hours. Small offices may run ahead of the data plan by a share of their text, which in a billion tokens is some 50,000 trips, and they filled the tier. That lasts minutes, and then they wait for the largest.
The benchmark now derives the keys for a billion tokens and sends a hundredth of them.

It did show an open weakness. A server admits work by its lanes' pace. Where the steps or the processors bind instead, gradients queue for K versions, and the oldest go first. The largest office's trips then took 10 to 34 s.
We tried admitting by the versions' own pace while gradients wait for slots. In one narrow run each, the worst ten seconds had trips of 11.6 s with it and 6.1 without, and the tier made 110 trips a second against 140. It was taken out.
Both of those runs sent the whole billion, and that link was 93% and 98% busy after 40 s.
