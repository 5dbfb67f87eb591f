# What a user waits for besides training

## The problem

Start-up was a tenth of the time to quality in `links`, and more than half of it in the demo. Nobody had timed
the other commands at ten times their usual size. `python -m benchmarks waits` now does. All figures
here are from virtual machines of 8 cores, unless they say otherwise. Scoring is in [comparison.md](comparison.md).

## Start-up

One `links` run on 32 cores, in seconds from the command, for the last of 16 offices:

| imports and the model's check | enrolled | tokenised | has the shared block | first update |
|---|---|---|---|---|
| 4.7 | 6.5 | 8.0 | 8.8 | 9.5 |

The first half is torch and `transformers` importing on one core, which we cannot shorten. Most of the
second is round trips of up to 300 ms. With many offices on few cores it is their own work instead. In a profile
of 60, about 30% was tokenising, since each began with an empty word cache, and 7% was drawing random
numbers for a model that has no weights.

So a new run now tokenises during the imports, in a few processes that each keep one cache for many
offices. They are killed when the nodes start, so a large office delays nobody. The weightless model skips
its initialisation. Seconds until every office is in, run alternately:

| | 16 offices | 400 offices |
|---|---|---|
| Before (`fec9534`) | 11.1, 12.2, 12.0 | 61.0, 42.9 |
| Tokenising ahead (chosen) | 9.0, 10.0, 10.4 | 33.3, 25.3 |
| And enrolling without a connection (`165c112`) | 8.8, 8.2, 9.3 | 28.9, 23.9 |
| Before, on another machine | 12.7, 10.1, 8.1 | 46.2, 34.9, 26.8 |
| At `a484a72`, there | 9.9, 8.0, 7.3 | 20.4, 21.8, 19.2 |

Enrolling ahead lost although it is a second faster. `run` is meant to do what a real cluster does, and
every whole-job test would have stopped exercising enrolment.

A resume of 16 offices did not change: 7.0 to 10.1 s before, and 7.6 to 9.4 s after. With 400 it is slower
than a start, because training begins with the first office and takes cores from those still loading.

## Commands that mostly import

An export of a 1 MB adapter took 11 s. The guess was the model, and it was the garbage collector. Importing
the export's modules and leaving, on two busy cores, one run each:

| | seconds |
|---|---|
| As usual | 8.9 |
| No collection during the imports | 6.9 |
| No collection at the exit | 6.6 |
| Neither (chosen, for every command) | 4.7 |

The export went from 11.9, 11.2 and 10.9 s to 7.3, 7.0 and 6.3 s. The audit imported torch only to read a
ledger, and without it went from 4.2 s to 0.6 s.

## Tokenising, which stays

A gigabyte is the longest wait, two minutes or more. It is linear, its memory is flat, and an office pays it
once for hours of training. Looking each word up once instead of twice gave no gain: 14.2, 13.1 and 14.6 s for
100 MB on one busy core, against 15.6, 10.0 and 10.8 s. It was a local patch. A word cache in each of several
processes should scale with the cores, at about 100 MiB each in an office that has 2 GiB. It was not built.

## Measuring

Summing the shared memory of 400 processes took so long that like runs peaked at 6.9 and 18.7 GB. The scenario
now watches the machine's available memory.

In two of three runs the rate fell by a quarter near the first checkpoint, which looked like a lasting cost.
Six more runs did not repeat it, and updates counted in quarter seconds around some 150 commits show no dip.

## The soak

Servers once gained 1 to 2 MiB a minute over 12 minutes, which looked like a leak. Over 30 minutes, with 681,000
micro-batches and six server kills, two servers went from 476 MiB at minute 4 to 486 and 488 MiB. They grew in
a few steps and were nearly flat between them. At `a484a72` the suspect was a leak with each rollback: one
server rose by 7 MiB twice. But with a kill every 9 s, from generation 6 to 27, two servers gained only 12 and 8 MiB,
most of it in one step each. The cause of the steps was not found, and nothing was changed for them.

Half an hour fills one part of a log, and the oldest is deleted only after 17. So that run had parts of 64 KiB,
by a local patch. A server wrote over 1,000 and kept 16. The audit then found no violation, but said that each promise had
held, printed a sum of endings that did not add up, and gave 78 logs a line each. It now says what it saw.
The summary had a fault of the same kind: it divided all the tokens by the time span of the events that were left.

### Again, with twice the trips

On quicker machines, and after a server was made to keep all its freed memory (1bdf252). The worst server's growth, one run for each figure:

| | faults at offices | and a server's kills |
|---|---|---|
| At 19f6fd3 | 3.7% | **6.3%** |
| Returning freed memory at each generation (800da91): kept | 3.8% | 3.7%, **5.3%** |
| That, keeping at most 128 MiB as before, on a machine that made 40% fewer trips | | 3.6% |

We guessed that each generation's new threads left heaps behind. Returning them costs 5 ms, but two runs do not show that it cured anything, and one still misses 5%.
A server also grows by 16 MiB with no new generation, so there is another cause, which we have not found.
