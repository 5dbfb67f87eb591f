# Why a server's memory grew

## The problem

In `soak` a server grew by 3.7 to 6.3% in 20 minutes, against a limit of 5%, and by 16 MiB even with no new generation
([waits.md](waits.md) has those runs). A job runs for days, so we had to know whether that ended.

A local patch had each server note, every 10 s: the bytes in use by `mallinfo2`, Python's live blocks and objects by type,
its full collections, and the resident size of each of glibc's heaps. All runs here are on virtual machines of 8 cores.
The bytes in use swung between 150 and 171 MiB with the passes, and had no trend. So most of the growth was memory that had been
freed, which a server keeps on purpose ([cpu-passes.md](cpu-passes.md)). The sizes of the heaps then showed whose it was.

## Three causes

| | evidence | cure |
|---|---|---|
| Compressing a full part of the log held the archive twice, on a new thread | At minute 16, as the first part closed, each of three servers got a new heap of 9 to 11 MiB. The archive was 4.4 MiB. | It goes straight to the disk (026178f) |
| A closed connection stayed in memory, since the WebSocket library's parser is a cycle | One server had 554 of them for about 25 offices after 30 minutes, and had run no full collection. The leader ran one. They cost about 4 MiB. | The parser is closed with the connection (331101b). A collection then finds none. |
| Each generation's new threads took other heaps, and each heap kept its own peak | With a kill every 40 s, heaps of 3 to 15 MiB came and grew one after another | One heap for all threads (5f25284) |

None was without bound, but the last scales with the model.

## Heaps

To hurry it: half of the offices reconnect every 4 s, a server is killed every 40 s, and a log's part has 8 MiB.
The first two cures are in. Resident MiB of the two servers that lived, one run each:

| | minute 2 | minute 14 | minute 36 |
|---|---|---|---|
| `malloc_trim` at each generation, as released (800da91) | 414, 418 | 427, 440 | |
| Nothing | 423, 419 | 433, 433 | |
| One heap (chosen) | 399, 399 | 405, 403 | 405, 403 |

By minute 36 that run had been through 54 generations and 12 parts of each log. Neither server grew by more than 0.1 MiB after minute 10.

So our earlier guess at this cause was right, and its cure did nothing. It is gone. Keeping the threads from one generation to the next
was not tried, since the pool for chores has eight more.

One heap means one lock, so we timed it alternately, 45 s a run:

| | tokens/s, a heap a thread | one heap | the server's peak MiB |
|---|---|---|---|
| Width 1,024, 8 layers, a server of 4 cores | 2,643, 2,538, 2,474 | 2,506, 2,565, 2,499 | 1,653 to 1,688, then 1,374 to 1,386 |
| `soak`'s model, 2 servers of one core, about 70% busy | 36,954, 37,109, 37,882 | 36,970, 37,516, 37,235 | 381 to 384, then 371 to 374 |

It was not timed on a GPU.

## The result

The worst server's growth in `soak`, one machine for each figure:

| | faults at offices | and a server's kills |
|---|---|---|
| As released | 3.8%, 3.5% | 3.7%, **5.3%** |
| At 4b3b054 | 0.5% | 0.7%, 0.6%, 0.8% |

Those last machines were slower, and made 756,000 to 1,056,000 trips where the release's made 1,305,000 or more. A run of an hour with the three cures, on a quicker one,
made 2,673,000 through 12 rollbacks. Its two lasting servers had 399 and 397 MiB at minute 5, 401 at minute 30, and 401 and 404 at minute 60.
What is left comes in rare steps of 1 to 3 MiB in the heap, with no trend in the bytes in use. We have not run for longer.

## Wrong guesses

We first looked for one leak for each rollback, and took the steps of 7 MiB for it. Steps of that size fit
a new heap's first use. A comment in the log's code said that compressing in pieces kept memory from jumping: it read in pieces, and then joined them all.

## An office with a deep cut

An office's 4 GiB bound its cut, and so the work that it takes off busy servers. phi-1_5 at 512 tokens, cut at 12, with three trips in flight, on one thread:

| | a layer's graph, MiB | peak, MiB | seconds in the layers, a trip |
|---|---|---|---|
| As it was, in int16 | 51 | 4,771 | 3.8 |
| int8, no inputs kept for LoRA's A, and GELU's input in bf16 | 25 | 4,018 | 2.9 |
| And every large block mapped afresh | 25 | 2,807 | 4.5 |
| **Or the heap trimmed after each forward pass** | 25 | 3,274 | 3.2 |
| And after each backward pass too | 25 | 3,166 | 3.6 |

An office's A never learns, and a projection's inputs served only A's gradient. We expected half the graph to mean half the memory, but each trip of 300 MiB still
took 700: glibc cannot reuse a freed block for an aligned one of the same size, so gaps pile up between the saved tensors. Trimming hands those back. About one graph's worth
remains, which the choice of a cut now counts. A cut of 16 peaks at 4,015 MiB.

## With 2 MiB tensors

There a server still grew, from about 900 MiB to over 1,100 in an hour, with little of that in use. Small freed blocks that wait in glibc's caches keep the holes between tensors from joining.
The caches can be turned off only as a process starts, so `splitlap server` now starts itself again once, before it imports torch (`server/allocator.py`). A local run gives the settings to all its nodes.

The built-in model with micro-batches of 64 × 128 tokens, a budget of 70 MiB, 24 offices and two one-core servers, of which one was killed every 150 s. Peak MiB of the other, by the end of each minute. One run each.

| | minute 3 | minute 10 | minute 17 | minute 22 |
|---|---|---|---|---|
| One heap, as released | 838 | 858 | | |
| A heap for each thread, no caches | 782 | 827 | 829 | |
| **One heap, no caches** | 787 | 800 | 800 | |
| The same, on a later commit and less crowded cores | 759 | 867 | 867 | 867 |

We kept the one heap, since it saves a fifth on a wide model. tcmalloc was not tried here, since it would be a system package that every server must have.

**The aim of 850 MiB was missed** in the last run, by one step of 84 MiB in the seconds before an evaluation ended. It did not grow in the 14 minutes and five rollbacks after that.
These runs are weak evidence for the cure: the offices were the bottleneck, so a server made only 400 to 1,000 trips and held about half of its budget at most, and two runs of the same settings differ by as much as the settings do.
No run lasted an hour. We could not see a cost in time: a trip of 128 tokens took 10 to 12 ms of a shared core with the caches off, and 10 to 15 with them on.

### The hour

`soak`'s arm with 2 MiB tensors: 32 offices and three servers on three cores, one server killed every five minutes, 9,611 trips and a clean audit. Peak MiB so far:

| minute | 2 | 10 | 20 | 30 | 60 |
|---|---|---|---|---|---|
| One lasting server | 579 | 614 | 614 | 614 | 614 |
| The other | 571 | 593 | 617 | 639 | 639 |

The peak of 850 MiB is met. **The growth of 3% after minute 20 is missed, at 3.5%.** It was one step of 22 MiB in minute 22, and nothing moved in the 38 minutes and eight rollbacks after it.
The evidence is still limited: such slow servers accept only a few seconds of work, so they held at most 27 MiB of their 70. The run was of the code just before held-out passes took turns, and before [merged weights](scale.md#the-guards-of-02).

## Reusing the kernels' buffers

Most of an integer layer's graph comes from our own kernels, so those tensors now take their buffers from lists by size (`kernels/buffers.py`), and leave no holes in the heap.
Four lanes of phi-1_5 with five trips under way peaked at 4,233 MiB, against 5,843, of which 2,000 is the model (`lane_pace.py`, one run each).
Layers in floats still get every tensor from torch, whose allocator can be replaced only from C++. So their rare steps remain.
