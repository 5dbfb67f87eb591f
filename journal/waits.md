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

### Again: enrolling ahead, over the links

The published 10 to 12 s made start-up a sixth of `links`' time to quality. On the same kind of machine we now found Python set to
write no bytecode, so each start compiled torch: 9.0 s of imports, against 3.0 s once it could. pip writes bytecode as it installs,
so a user does not wait for that. The older figures may have had the same fault. All below are with bytecode.

`links`' job, in seconds from the command, for the last of 16 offices, one run each:

| | imports | checked | enrolled | connected | has the shared block | first update |
|---|---|---|---|---|---|---|
| Before | 3.0 | 3.4 | 4.8 | 5.8 | 6.7 | 7.3 |
| Enrolling during the imports | 2.9 | 3.3 | 2.2 | 4.5 | 5.4 | 6.0 |

The network and the invites are ready after 0.5 s, and enrolment needs no torch. So one light process now opens the servers' real door and enrols each office
over its own link (9203022). That answers our objection to `165c112`, and works for a resume and for lockstep too. Offices could then dial before
their own server listened, and go to another, so the servers now start first. Seconds in `waits`, run alternately:

| | before | after |
|---|---|---|
| Start 16 offices | 6.7, 6.4, 6.6 | 5.7, 5.9, 6.2 |
| on another machine, before the servers started first | 6.9, 6.7, 6.4 | 5.3, 5.5, 5.5 |
| Resume 16 | 6.3, 6.7, 6.4 | 5.2, 5.4, 5.4 |
| Start 400 | 22.0, 16.6, 16.3 | 18.3, 15.6, 16.4 |
| Resume 400 | 26.7, 26.1, 27.3 | 26.0, 24.6, 36.1 |

With 400 it gains nothing that we can show. Each office takes 0.17 s of a core to start, and they share four cores. The profile is flat, and
about half of it is the kernel's: 8,000 page faults after the fork.

What is left for 16 is the imports and about eight round trips of the slowest link. Starting the nodes during the model's check would save its 0.4 s, and
at most as much again of `peft`'s import. We did not, since a refused model would then leave a begun run behind.

At 4b3b054, on machines that had become slower, two runs started 16 offices in 7.4 and 7.3 s, and 400 in 27 and 33 s. They resumed 400 in 33 and 47 s.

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
A second try at one look-up, with a warm cache, took 0.9, 1.3 and 1.3 s for 30 MB against 1.1, 1.1 and 1.7 s, and was dropped too.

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
A server also grows by 16 MiB with no new generation, so there was another cause. [memory.md](memory.md) finds three, and replaces that cure.
