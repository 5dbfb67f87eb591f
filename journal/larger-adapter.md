# Making the step fit a larger adapter

## The problem

[The main job's rank](rank.md) rose from 16 to 128. Its server block went from 13M weights to 104M, and everything that is in proportion grew with it.

`python -m benchmarks.studies.step_parts 16 64 128` is one of sixteen servers with phi-1_5's shapes, on one core of a busy machine. Wire times are arithmetic, at 1 Gbit/s.
Paces marked [M] are single runs of `plan`'s model (`benchmarks.studies.cut_pace`), with sixteen servers as unequal as the rented ones were.

| | rank 16 | 64 | 128 |
|---|---|---|---|
| The exchange in bf16, s | 0.39 | 1.56 | 3.13 |
| **In bytes** | not used | 0.81 | 1.61 |
| A step's core-seconds at first, SOAP included | 0.23 | 1.05 | |
| Without two needless copies | 0.11 to 0.13 | 0.63 to 0.76 | 1.52 |
| With the coding in bytes, which runs on all cores | | 0.94 to 1.00 | 1.92 |
| Adding one pass's gradient to the sum, core-seconds | 0.01 | 0.05 | 0.09 |
| Packing its part of SOAP's state, core-seconds | 0.02 | 0.09 | 0.15 |
| The whole state that a checkpoint gathers, MB | 104 | 408 | 737 |
| A lane's trip on one core (`lane_pace`, one run each), s | 6.3 | 6.4 | 7.6 |
| Its page faults | 7,000 | 61,000 | 141,000 |

## What was on the path

We expected the exchange to matter most. With a lag it hardly does: a version takes ten seconds, and passes go on beside the step. Room for graphs mattered far more.

| [M], each by itself | trips a second |
|---|---|
| Rank 64 and a lag of 2, with a step of 2.1 s; of 1.1 s | 11.0; 11.2 |
| The same with no lag, as in lockstep and short rounds of answers | 6.5; 7.5 |
| A budget of 4,096 MiB; with 1,536 more of it taken by checkpoints | 10.2; 8.8 |
| Room kept for every office's window; **for the trips that can have credit** | 9.6; 12.8 |

**Checkpoints.** Three of rank 64 take half of the default budget, and three of rank 128 nearly all. A budget that the job does not set now has them on top.

**Room for trips.** A fifth of the lanes' time went to forward passes that ran twice, and we first meant to raise the budget. Counting the graphs showed that a server held less than one.
It set aside a whole window of its longest trip for each of up to 32 offices. A chat of 4,000 tokens makes that 4 GB. But a server gives credit for only about ten trips, so it now sets aside twice that, and at least 32.
The third row was measured before this, so it overstates what checkpoints would cost now. The fault is as old as long chats, and shows only with dozens of offices at a server.

## Bytes

Each row of 128 values has one unit, and each value the root of its size in a byte. The root keeps one large input from erasing the rest of its row.
Decoding has one product that rounds, so replicas stay identical on any processor. The rounding has its own term in the [audit's sums](audit-sums.md), as bf16's has.

pythia-14m at rank 16 over 0.86M tokens gained 0.6824 with its gradients and changes so rounded (`learning_rule --in-bytes`), and 0.6826 without. A real job of SmolLM2-135M at rank 64 on two servers passed its audit.

It is used from 17M weights, where bf16 takes half a second at a gigabit. On a quicker network it would cost a little more than it saves.

| not built | why |
|---|---|
| Four bits for the changes | A tenth of noise would reach the steep directions, whose steps SOAP damps. Not scored. |
| Feeding the rounding into the next version | A gradient would then join a later version than the log says. |
| A kernel in C | With a lag, the whole step is worth 2%. |

## Memory

A server holds about ten copies of the adapter, three checkpoints, and a gradient for each pass. So a rank is derived only if 160 bytes for each of its weights fit beside the model and the budget.
That is arithmetic with some slack. For phi-1_5 it asks 16 GiB for rank 64, and 24 for 128.

## On sixteen real servers

One slice at rank 128, on links of a gigabit, with four of the servers losing nearly half of their time to their hosts:

| | |
|---|---|
| Trips that kept their graph | 98% |
| A server's memory, at most | 15.2 GB, where `plan` says 21 |
| A step's medians: summing, with the wait for the slowest server; SOAP; the changes | 2.2 s; 0.2 s; 1.4 s |
| Gathering the moments for a checkpoint | 20 to 28 s |

We had taken that gathering for 6 s, and for running beside the steps. It ran on their thread, and only the lag hid it. A server now copies its own part there, and the parts cross on the merges' connections. That was not timed on real servers.
A regrouping took 40 to 55 s, much of it to save and fetch 1.2 GB. Leaving the momentum and the Gram matrices out of a checkpoint would save a quarter of its bytes, and was not built.

## Gradients that wait for a step

At rank 128, a server of [a tier of four](idle-cores.md) took 16 to 18 GiB with no checkpoint in memory. A pass's gradient is as large as the adapter, and was added on the thread that steps. So all that came during a step waited.
In [the first full table's run](where-the-time-goes.md) that was 4 in a typical step, and 7 to 16 in each server's worst. At 0.43 GB each, the pool of buffers then keeps 3 to 7 GB for good.
They are now summed on another thread as they come, so one waits. A version's weights for passes also come from that pool, and are written once and not twice.
