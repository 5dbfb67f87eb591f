# Lossy links without BBR

## The problem

Windows has CUBIC, which slows down at each lost packet, and a program cannot choose another. An
office's steps took up to 31 times those with BBR (`windows-offices.md`). One connection carries
about 1.2 x 1,448 bytes / (round trip x sqrt(loss)): 0.6 Mbit/s at 252 ms and 0.81%. That link's
steps need 24 Mbit/s, so 40 connections at the least.

| way | |
|---|---|
| Whole messages on six connections | 5.7 times slower still. A message is no quicker than its one connection. |
| UDP | Proxies and many firewalls do not pass it. |
| BBR2 for the whole machine | It needs Windows 11 and an administrator, changes every other program, and could not be tried. |
| **Pieces of the byte stream on many connections** | Built. |

## The braid

It lies beneath the connection's TLS, so no message, heartbeat, limit or rule of order changes. A
piece carries its offset in the stream, so no message need announce the switch either way. Each
strand is an ordinary mutual TLS connection, and passes the same proxies. An older server offers no
secret in the handshake, and gets none.

Windows tells a program little about a socket, so the server acknowledges each piece, and a strand
holds one piece at a time. That is what TCP sends at once even after a loss.

## What each step gave

`benchmarks.studies.transport REGIME --offices 4 --upload-by braid`, on one core, with Linux's CUBIC.
Milliseconds a step, from one run unless there are several. Links: A has 28 Mbit/s, 85 ms and 0.69%
loss, and B 45 Mbit/s, 252 ms and 0.81%. In `full-slow` they have 4.3 and 7.1 Mbit/s. The rival is
an endless CUBIC upload on a clean link of 10 Mbit/s.

| | A | B | slow A | slow B | the rival's share |
|---|---|---|---|---|---|
| BBR | 339 | 351 | 2,083 | 1,316 | 39% |
| One CUBIC connection | 3,750 | 11,250 | | | 40% |
| A window held by the round trip | 5,000 | 426 | | | |
| By the delay on the way up | 395, 521, 1,250, 1,923 | 417 to 490 | | | |
| Of each piece's first byte | 370 to 431 | 441 to 472 | | | 2% |
| Paced, held by the median delay, and sent again once overtaken | 448 | 385 | 3,529 | 1,875 | 55% |
| Smaller pieces in a small window | see below | | 2,500 | 1,429 | 59% |

- The round trip includes the queue of the server's own tensors, so the window shrank to nothing.
  The server's clock in each acknowledgement gives the way up alone. Drift needs no window of time:
  no piece has queued for longer than its round trip shows.
- A piece's last byte came late when TCP paced it, with the same result. That was the benchmark's
  fault, since a socket that has once had BBR goes on pacing, but Windows can be set to pace too.
- Whole windows at once overflowed the link's queue while the quickest piece showed none. The rival
  took each loss for congestion, and starved.
- A piece that loses a packet is sent twice. With ten packets a piece, and a strand whose window
  had fallen below ten, a third of a slow link went on copies.
- The last three changes of the fifth row were made together, and not measured apart.

## Result

Three runs of each, alternately. C has 46 Mbit/s, 97 ms and 0.01%, and D 37 Mbit/s, 82 ms and 0.16%.

| | A | B | C | D |
|---|---|---|---|---|
| BBR | 339, 349, 345 | 373, 376, 355 | 205, 204, 203 | 259, 257, 255 |
| The braid | 422, 413, 396 | 409, 396, 400 | 216, 217, 202 | 309, 275, 264 |
| Ratio of the medians | 1.20 | 1.07 | 1.06 | 1.07 |

One earlier run shared its core with a build, and took 525, 500, 284 and 374.

A clean link of 200 Mbit/s and 20 ms took 63 to 67 ms a step, against 50 on one CUBIC connection, with
the core nearly full. Allowing a queue of 15 ms and a quarter of the pieces late, in place of 25 ms
and 40%, gave 61. But B then took 413, 463 and 463, so that was undone.

**The timing of a link reads low.** On A and B, BBR's found 26 and 37 Mbit/s, and the braid's 7 and
30. Holding the first bytes until the strands were open made that 3 and 1.2, since the probe took
the wait for a queue. With the strands opened before it begins, it finds 7 to 10, and 27. The rest
was not traced. A job may so choose smaller uploads for an office that does not need them.

## Costs, and what is not known

- Up to 96 connections an office, each with a handshake. A clean link has them for its first 8 MiB.
- Processor time, with both ends and the shaper in one run: 8.6 s against 5.1 s on B, and 11.8 s
  against 7.8 s on A, for 38 s each. That was before pieces were made smaller.
- Beside the rival, an office's step took 2.2 s, against 1.5 s with BBR and 1.6 s with one connection.
- Windows' own TCP has never run. Nor has a router that shares by connection, a policer, or a
  firewall that counts connections.

## Fewer strands on a clean link

Three attempts failed. The first two began with 12 strands, and added more by the share of pieces that came late, giving each strand half of what TCP keeps in flight at that loss. One run each, with four offices and the shaper on one core.

| | strands on two clean links | ms a step there | ms a step on A, B, C and D |
|---|---|---|---|
| Each late piece that leads its strand is a loss | 96, 66 | 349, 203 | 410, 379, 208, 266 |
| The first 12 are forgiven, and a window grows only once it has been carried | 56, 86 | 417, 208 | 408, 400, 211, 267 |

A trace showed why. The window overshoots a clean link's queue of one round trip, and those losses are real. Pieces behind a strand's own slow start are late too. So lateness cannot tell a lossy link from a full one, and both were taken out.

The third began wide and shed strands as the run without a loss grew. It ignored a loss in or after a round with a queue, which does tell the two apart. But pieces that wait inside TCP look like a queue, so the window and TCP fought: 22 to 96 strands, and steps of 1,251, 500, 938 and 263 ms, against 366, 235, 313 and 214.

**Kept: leave a clean link to TCP.** After 8 MiB with no such loss, the braid closes every strand. The server's heartbeats already report the rate within messages, so the office counts the time that one connection loses against the strands' rate. If that passes 15% of its time by 2 s, it braids again, and wants twice the clean run before the next trial. An office that sends seldom is slower after each pause, but loses little, and stays on one connection.
`transport full --offices 4 --upload-by braid`, old and new at once on one core each, one run:

| A, C, D, B | strands before | now | ms a step before | now |
|---|---|---|---|---|
| `--loss 0` | 58, 90, 75, 96 | 0, 0, 0, 0 | 395, 246, 313, 208 | 312, 197, 231, 234 |
| With their losses | 59, 96, 72, 96 | 60, 0, 70, 96 | 465, 247, 290, 377 | 426, 241, 278, 377 |

The way back, when a clean link turns lossy, has run only in tests with made-up reports.

## The timing of a link

`--timing up` and `--timing both`, with the four links at once. Mbit/s, on links of 28 (A), 46 (C), 37 (D) and 45 (B). Each cell lists its runs.

| | A | C | D | B |
|---|---|---|---|---|
| BBR, both ways | 24, 21 | 36, 38 | 33, 31 | 33, 27 |
| The braid as it was, up | 2.0, 2.4 | 2.6, 3.3 | 2.1, 3.5 | 29, 29 |
| Waiting until every strand is open, up | 9.4 | 44 | 5.6 | 29 |
| **And growing only to twice what a round has carried, up** | 23 | 31 | 27 | 30 |
| The same, both ways | 17, 16 | 33, 38 | 4.4, 3.1 | 24, 24 |
| **And the server queues eight echoes, both ways** | 16, 18, 20 | 40, 35, 37 | 26, 15, 31 | 26, 25, 26 |

The wait had been ten round trips, and a server needs longer for 200 handshakes. Then the window doubled on rounds of one piece, to four to seven times what the link holds. Taking the best long stretch of the timing, in place of its last, gained nothing.
Both ways at once, as a job times it, one link in four still read a tenth of its rate. The wrong guesses were the window, and the server's BBR: its socket was idle, with 400 kB of probes unread. The server waited for each echo to leave, which takes five turns of its loop, and many strands make a turn long. So the probe timed the loop.
