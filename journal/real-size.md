# The main job at its real size

## The question that needs separate machines

One machine holds two servers of 8 cores. Sixteen servers were run there only with passes that sleep for their measured time, and they
reached 97% of their capacity once passes ran beside the step. That leaves open what only real passes on sixteen machines can show:

- Do lanes stay busy when the exchange of 27 MB and SOAP's step compete with them for the same cores?
- What binds next with 400 offices: the tier, the leader, or the largest office?

The smallest cluster that answers it is the job's own: 16 servers of 8 cores, and 14 such machines for the offices' memory.

## The slices

`quillmark` on 30 virtual Zen 5 machines, with each server capped at 1 Gbit/s. Traffic went through tunnels that use the machines' own cores, and like machines differed in speed by up to 2x.
Each row is one slice of 360 s after the first scoring, with one layer at each office. The four largest offices had 4 cores of their own. Every audit was clean. They ran in the order 2, 1, 3, on the same machines.

| | batch | trips/s | days by the tier; by the last office | lanes busy | mean age | a server's MiB | first update; `stop` |
|---|---|---|---|---|---|---|---|
| 1. Release 0.2 | 32 | 5.89 | 3.84; 3.72 | 55% | 0 | 9,630 | 101 s; 45 s |
| 2. 28df87b: a lag of 2, four lanes, fused layers | 128 | 11.40 | 1.98; 2.24 | 98% | 0.82 | 8,940 | 101 s; 47 s |
| 3. 7f6672a: cores shared at each layer, and lent passes | 128 | 13.00 | 1.74; 1.76 | 99% | 0.84 | 9,131 | 102 s; 40 s |

That is 2.2x, against a target of 2.5x. These runs do not separate the batch, the lag and the passes: their own entries do. In row 3, 70 of 5,183 passes were lent, and the largest office made 6.0% of the trips with 5.7% of the text.

## Busy lanes were not busy cores

We expected 98% busy lanes to mean a full machine. In row 2 every server's cores were 12 to 36% idle, though a profile showed all four lanes inside a pass. The tunnels took part of a core, so a server
counted seven as its own, and gave each of four lanes 7 // 4 = 1. Sleeping passes could not show that, and neither could a pass timed on idle cores.

In row 3 the cores were still 8 to 22% idle, most of them about 17%, and a trip took 1.0 to 1.3 s against a floor of 0.67. **This is now the largest gap.** These causes are guesses:

- A lane's second thread waits in the serial parts, and OpenMP's spinning may be off for good once a lane has been wide.
- A server gives up a whole core when others take half of one, and its busy share then still reads 100%.

A lane for each core has no such waits, but needs room for twice the graphs.

## A cut for each office

A second question: does `client_layers = "auto"` give the 2.1x of `plan`'s model? Offices need their cores for that, so this is a quarter of the job on the same machines: 4 servers and 100 offices at skew 1.1.
The 12 largest had 4 cores, and the others about 1.3 each. Days are for four times that pace.

| | layers | trips/s | days by the tier; by the last office | passes lent |
|---|---|---|---|---|
| 7f6672a | 1 | 3.42 | 1.65; 2.11 | 4 of 1,397 |
| 2eb058a | 1 to 15 | 5.19 | 1.09; 1.69 | 236 of 2,099 |

The first also asked for `"auto"`, which chose one layer. It still took an office to be bound by one server, so it serves as the baseline.

So it gave 1.5x. The servers were still the limit, and no machine of offices was over 23% busy, so deeper cuts have room. The largest office made 28.7% of the trips with 23.3% of the text, and the second 7.1% with 10.9%.
That may be the lead that the data plan allows, which a slice this short cannot tell. The weights are random, so what these cuts lose in learning is not counted.

Commit 6416470 made `"auto"` the default, and 2eb058a took that back. Its one run on real weights compared unequal batches, and had no contributions as late as these.

## With a crew of threads, and deep cuts by default

One machine now shows no idle cores, and `plan` gives 0.8 days. Two questions need offices with their own cores: do real servers keep that pace beside the exchange, and do the large offices keep up with them?
A quarter of the job answers both. Only if it does well is the whole job worth its machines, to show whether sixteen servers can exchange twice as often as before.

| a quarter of the job | layers | trips/s | days by the tier; by the last office | a trip at the largest office's server |
|---|---|---|---|---|
| f6809ad3 | 2 to 23 | 5.46 | 1.04; 1.50 | 0.6 to 0.8 s |
| d375cfb7, on other machines | 1 | 3.33 | 1.70; 2.03 | 1.1 to 1.6 s |

Neither did well. In the first, the servers of the small offices had 30% idle cores: their folds and TLS [waited for the GIL](crew.md). Nearly every office was also [moved each minute](needless-moves.md).
The second had both mended, but the rule chose one layer for all. It gave up whenever one office seemed too slow even for one layer, which is the likely cause: the timings that it saw were not kept.
Its trips were slower too. On one machine the two commits took 1,556 and 1,352 ms against 1,287 and 1,275, so we blame the machines.

So a quarter cannot give the job's days. Machines differ by 2x from one set to the next, and its offices of 2% of the text have a third of the cores that real ones have.
The question for the whole job is now its pace at defaults against the release **on the same servers,** and what a death costs there. Only the first needs more than 30 machines.

## The whole job with deep cuts

5d583850 on 100 machines, for 301 s: the 20 largest offices had 4 cores, and the others about 1.3. The rule chose 1 to 19 layers, and the audit was clean.

| trips/s | days by the tier; by the last office | lanes busy | mean age | a server's MiB | first update; `stop` |
|---|---|---|---|---|---|
| 13.19 | 1.71; 4.14 | 68% | 1.31 | 8,262 | 124 s; 55 s |

`plan` had given 28 trips a second with assumed times, and 45 with times scaled from four cores. One layer had made 13.0 on other machines, with slower passes.

- Lanes waited, and most servers' cores were 30 to 48% idle. In one server's profile, the thread that steps and merges spent 52% of its time waiting in the exchange, and was free for only 28%.
  Three servers lost 9 to 17% of their time to their hosts. We guess that every version waits for the slowest one's step and merge, which `plan` does not model.
- The two largest offices made a third more than their share, and the fourth to the tenth only 46 to 79% of theirs. The last office's figure rests on about 25 trips.

So deep cuts have not been shown to win at this size, and they cost 27 TB of merges. They were the default for long jobs from 3c3f1d33 to 5d583850, and are an option again.
Next to try: merging less often than stepping, or beside it.

## The release, one layer and a death, on those servers

The same 16 servers then ran two slices of 241 s, with the offices on 14 machines. Both audits were clean.

| | trips/s | days by the tier; by the last office | lanes busy | a server's MiB | first update; `stop` |
|---|---|---|---|---|---|
| Release 0.2 | 4.39 | 5.16; 5.51 | 50% | 10,492 | 85 s; 54 s |
| 5d583850 with one layer, for the 120 s before a server was killed | 9.41 | 2.4 | | 7,653 | 79 s; 55 s |

The kill undid 110 trips. The next update came 16 s later, and in all it cost 52 s at the earlier pace.

We first read this as deep cuts giving 1.4x of one layer. That was wrong. Both new slices hold a regrouping for servers that had loaded late, and the release's does not.
Between regroupings, one layer took 9.6 s for a version of 128 trips, or 13 a second, and deep cuts made 14.6 in their last four minutes.

## With the lag always on, and merges beside the steps

The logs of that run showed that the leader had switched the lag off for 21 of 29 versions. The question now: with that mended, do lanes stay busy at deep cuts, and does each office keep its share?
Only sixteen servers show the exchange, and only offices with their own cores can run those cuts, so it needs the same 100 machines, for one slice.

| f9005605 with 9084d8ac, for 241 s | trips/s | days by the tier; by the last office | lanes busy | mean age | a server's MiB | first update; `stop` |
|---|---|---|---|---|---|---|
| 2 to 23 layers | 26.60 | 0.85; 1.16 | 99.8% | 1.20 | 7,334 | 92 s; 39 s |

The audit was clean, and all 16 servers were in from the start. These were other machines, and the release did not run on them. So our guess that the exchange bound the last run was mostly wrong.
Cores were still 12 to 40% idle under busy lanes, with the GIL held for 34 to 44% of the time.

## The final design

What is left to ask is its pace against the release and lockstep **on the same servers,** whether the last office keeps up over a longer slice, and what a death now costs.
Only deep cuts need more than 30 machines, so the other 70 are held for that slice alone.

They ran in this order, and every audit was clean.

| | slice | trips/s | days by the tier; by the last office | lanes busy | mean age | a server's MiB | first update; `stop` |
|---|---|---|---|---|---|---|---|
| Release 0.2 | 241 s | 5.74 | 3.94; 4.12 | 62% | 0.17 | 10,404 | 86 s; 49 s |
| Lockstep at 619bcf71, with one layer and its derived window | 234 s | 10.92 | 2.07; 2.11 | 70% | 0 | 6,796 | 88 s; 26 s |
| 94ae7aaf at defaults, with 1 to 22 layers | 600 s | 30.42 | 0.74; 0.84 | 99.8% | 1.22 | 7,630 | 81 s; 42 s |
| The same, with a server killed half-way | 301 s | 15.91 | | 90% | 1.19 | 7,641 | 76 s; 40 s |
| 94ae7aaf with one layer | 241 s | 15.18 | 1.49; 1.51 | 100% | 0.87 | 6,905 | 79 s; 36 s |

- One layer gives 2.6x the release, and deep cuts by themselves 2.0x more.
- The defaults give 5.3x the release, and 2.8x lockstep. Lockstep gains from the quicker passes too, and was not tuned beyond its derived settings.
- The last office made 88% of the tier's pace, against 73% in the run before. That run was shorter and on other machines, so this does not isolate [the changes to shares](shares.md).
- [What deep cuts lose](recipe-on-phi.md#at-the-real-jobs-own-cuts-and-lateness) brings it to 3.8 to 4.4x, and 1.0 to 1.2 days. No office replaced names, which would take some of the cores that its layers now use.
- **The death rolled back.** A large job gathers nothing for a salvage until it has had a failure, so the 103 s since the last cut were lost: 3,217 trips. The next update came after 8 s, and the server was back after 50.
  In all it cost 147 s, or 0.2% of a day. A second death, which would have been salvaged, was not tried.
