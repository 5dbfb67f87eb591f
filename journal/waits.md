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

## After jobs came to be resolved

Offices now report their size and link before the servers load anything. All figures below are from four cores that other work
kept full, so wall times vary twofold and processor seconds are in brackets. One run for each.

To the first update of pythia-14m with 16 offices, the release took 6.4 s (9.5) and the new start 17.6 s (20.2). There were two causes.

- **Timing a link** put 4 MiB in flight at once and closed with most of it queued, so the office's next message waited behind it. It now sends at most 28 trips'
  worth, opens its window only while nothing queues, and waits for all that it sent. That gave 11.6 s. Doubling the window each round trip was tried
  first, and read links of 20 to 50 Mbit/s as 2 to 17, since the bytes ran out during the ramp. The window now grows sixfold. It reads 96 to 98% of a link of
  under 1 Mbit/s, and 83 to 99% of a fast one with trips of 1 MB. With trips of 16 kB a fast link reads as 20 to 177% of its rate, which is still above what such trips need.
  Skipping the timing for small jobs was rejected: a small job on a very slow link is where the rate matters most.
- **Each office loaded a tokenizer,** which was over a third of a profile's samples. `run` now prepares all offices in a few forked processes. Processor time fell from 18.9 to 15.4 s.

Then, run alternately, at a load of 100 to 500 on the machine's 32 cores:

| | to the first update |
|---|---|
| The release | 10.2 (13.1), 14.5 (15.8), 10.9 (12.8) |
| With early enrolment | 19.2 (20.3), 13.9 (14.3), 13.7 (15.5) |
| Without it (chosen) | 25.7 (21.2), 19.5 (14.6), 14.1 (15.0) |

The machine ran out of memory during the first round. These runs cannot resolve what early enrolment saves, but it only hides one handshake, which
was 1.3 s on an idle machine (above). That is about 1% of a two-minute job and nothing on a real cluster, so it was deleted, with the head start that ran it.

**A new job still starts 3 to 5 s later than on the release.** That is a second connection for the timing, the wait for the farthest office, and loading
after it. Timing on the first connection would save about four round trips, and was not built. A resume pays none of this.

| | the release | now |
|---|---|---|
| Resume pythia-14m, 16 offices | 9.2 (8.8) | 7.6 (8.9) |
| Start SmolLM2-135M, 4 offices (now with 15 layers each) | 18.8 (19.4) | 43.2 (25.5) |
| Resume it | 16.3 (18.6) | 35.4 (22.0) |
| Export pythia-14m; SmolLM2-135M | 4.9 (4.7); 4.4 (4.1) | 4.3 (3.9); 22.7 (5.0) |
| `check` with 1.8 MB; 20 MB, names kept | 14.2 (6.1); 21.3 (12.2) | 17.1 (7.0); 33.0 (16.3) |
| `preview` of the same | | 7.2 (4.9); 29.8 (21.9) |
| `preview` with pseudonyms, 37 kB; 306 kB | | 55.2 (18.2); 118.5 (59.4) |
| `plan`, 16 offices; 160 | 42.6 (28.7); 66.6 (54.6) | 37.1 (22.5); 47.8 (46.2) |

`plan` for SmolLM2-135M with 400 offices, 16 servers and a billion tokens took 123 s (144). With the larger miniature it was stopped unfinished after 215 processor seconds.
Three of these measurements shared the cores during the right-hand SmolLM2 and `preview` runs, so compare their processor seconds only.

## The hours for pseudonyms

The detector's tags were already kept by the digest of each window, but only `check` and `client` made them, and both need a running job.
`splitlap prepare` makes them with no job. Keeping a whole snapshot ahead was rejected, since it needs the job's tokenizer and would pin the text.
For 62,000 tokens `prepare` took 52 processor seconds, and making the snapshot afterwards took 1.6 to 2.4.

An office that had not prepared was worse than late. The job was resolved a minute after the last arrival, from the small offices that were ready,
and so for a fraction of its tokens. An office now reports its text's bytes over four as soon as it has read its files.

## The last two tables

The manual's table is from 8 cores of a shared machine, one run each. Other work moved that machine's free memory, so it has no peaks. The longest wait in it is `plan`, which was not profiled again.
Time ran out before the larger starts, tokenising, and pseudonyms at ten times the size. The table before it had those starts, on an 8-core machine and earlier code:

| | usual size | ten times it |
|---|---|---|
| `run` until training begins: 16 offices of pythia-14m | 24 s, 2.5 GiB | |
| 40 and 400 offices of a tiny model | 20 s, 2.5 GiB | 52 s, 23 GiB |
| the same, resumed | 15 s, 2.4 GiB | 68 s, 21 GiB |
| one office with 100 MB and 1 GB of text | 25 s, 739 MiB | 102 s, 645 MiB |
| `export` of pythia-14m and SmolLM2-135M, as an adapter | 9 s, 421 MiB | 11 s, 480 MiB |
| merged | 9 s, 502 MiB | 14 s, 1.2 GiB |

## Other inputs

distilgpt2 on the 144 judgments of the Text Anonymization Benchmark, to which no wait was tuned. Two cores, and one run each, in seconds:

| | `plan`, 16 offices | `preview` of 2 MB | `check` of 2 MB | to the first update, 16 offices |
|---|---|---|---|---|
| Release 0.2 | 34 | 6.5 | 9.9 | 28 |
| Now | 35 | 5.7 | 10.1 | 28 |

None shows a regression. The scenario's other arms were not run. [stop-and-start.md](stop-and-start.md) has the waits at the real size.
