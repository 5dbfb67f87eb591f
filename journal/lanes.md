# Using a server's cores: threads in one pass, or a pass on each core

## The problem

The first `links` run was bound by the servers: 19 ms a micro-batch on 8 cores, when one core alone
needed about 55. The guess had been that the head would dominate and scale with threads. It did scale
(13.4 ms on one thread, 3.2 on eight). The layers did not: at width 128 a backward pass took 28 ms on
one thread and 30 on four, and far longer whenever another process took a core from a spinning thread.

## Options

| design | result |
|---|---|
| All cores in one pass (`baseline-v1`) | 39.3 micro-batches/s (37.8 to 43.9), 1,305 CPU-seconds |
| A Python thread on each core | Not built: a pass holds the interpreter for much of its time |
| **A process on each core ("lanes")** | 44.6 (42.4 to 45.0), 815 CPU-seconds |

`links` cut to 300,000 tokens, three alternating runs on an otherwise idle 32-core EPYC on which m(h)
took 75 ms, since the first fused kernel could not run there. That run mattered more for what it showed
about the head: such processors got a kernel of their own (see refresh-cost.md).

Lanes are used when a micro-batch has at most 2^17 values and the copies of the model fit a quarter of
the memory. A full-size model has operations large enough to share between threads, and gets one lane.

## A version waits for its longest pass

`links` then ran at 8 versions a second, with servers 55% busy and gradients waiting 200 ms for a seat. A timeline of
each version showed 20 ms for the step and 100 ms for backward passes, although one takes 40 ms. When new weights
arrived, some lanes were still in a forward pass of 10 ms. The seats were divided among the free lanes alone, so
a third of the passes held two micro-batches, and every version waited 70 ms for one of those.

Dividing them among all lanes not already in a backward pass (a9cc157) took a version from 120 ms to 92, and the job from
128 trips a second to 167 (one run each, and the machine's own passes were 15% quicker in the second). The queue for
seats was then gone, and the window bounded `links`: 96 trips over about 0.57 s.

Of that time 0.38 s is the two round trips. Packet loss costs about a tenth (164 against 181 trips a second without
it, with the built-in model). BBR costs about another: a flow of 8 KB tensors never shows it the link's rate, and it paced
them at about 5 Mbit/s (see `scale.md`).

When the host is busier, a pass takes 41 ms and not 35, and the version bounds the job again. One server nearly always has
nine seats for its eight lanes. Five further ideas, each one run of 15 to 22 s beside an unchanged one:

| idea | a version, against unchanged | |
|---|---|---|
| Weights and gradients through shared memory, not a pipe (6973c6c) | 109 ms, 109 | The pipe was not the 8 ms that a pass loses |
| That, and the interpreter switching threads every 0.3 ms | 108 ms, 109 | |
| That, and lanes at nice 10 | 118 ms, 109 | |
| Lanes as `SCHED_IDLE`, or a 0.1 ms slice for the loop | 110 and 113 ms, 115 | The step falls from 30 ms to 25. The first starves beside any other program |
| Offices placed by their links' rates (448585f) | 109 and 112 ms, 104 and 101 | Even loads, but the estimates are noisy, and many offices moved |

None was kept. The three middle rows were one-line edits.

## What failed

A lane died on a gradient that was not contiguous, which only some pass sizes produce. The tests of
`compare` on ten cores found it.
