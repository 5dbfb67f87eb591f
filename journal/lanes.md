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

## What failed

A lane died on a gradient that was not contiguous, which only some pass sizes produce. The tests of
`compare` on ten cores found it.
