# The transport under packet loss

## The problem

Under `wire` the worst office's step was 1.24 to 1.42 times its upload, against a target of 1.15. Under `links` the largest
office is bound by the latency of a trip. We had put both down to packet loss.

`benchmarks/studies/transport.py` passes messages of a trip's sizes over real channels and the packet shaper, with no model.
It compares each office's step with the least that its link allows. Its runs are 90 s with 16 offices, on virtual machines of
8 AMD EPYC cores under Linux 7.3. Runs with the same seed differ by about 0.5% in trips a second. "Before" is a8e189b.

## Where the time went

We read `TCP_INFO` and BBR's state at every message, and timed each message one way. There were three causes, and one is not loss.

1. **BBR's pause.** With no loss at all, the median office took 1.07 times its least step on `links`' links and 1.06 on `wire`'s.
   Every 10 s BBR cuts its window to four packets for a round trip and 200 ms, to time the empty link. Both directions do.
2. **The queue stood on the link.** A flow that often runs dry never leaves BBR's start-up, so it sent at three times a slow
   link's rate. A link of 252 ms had a round trip of 485 ms. A retransmission waits behind that queue, and so do the
   acknowledgements that report a loss in the other direction. The window's spare trips were all in front of the lost packet,
   and could not cover the stall.
3. **A lost packet holds up every trip behind it** for a round trip. On a link of 252 ms, 124 retransmissions in 98 s come to
   31 s, and that office took 1.34 times its least step with the first cause removed.

We had expected timeouts and delayed acknowledgements to matter. Sixteen offices had none to three timeouts a minute between them.

## What we tried

Trips a second, seed 1, one run each. The first group ran for 60 s.

| | `links`' links | `wire`'s links |
|---|---|---|
| Before | 192.5 | 57.5 |
| Never restart BBR (before, it was restarted if its pace had sunk) | 188.5 | 57.6 |
| cubic | 160.2 | 58.0 |
| `TCP_RTO_MIN_US` of 20 ms and `TCP_DELACK_MAX_US` of 10 ms | 192.8 | 57.8 |
| `TCP_QUICKACK` at every read | 195.5 | 57.2 |
| A small packet after each burst, to expose a lost tail; three of them | 196.6; 195.9 | 56.2; 56.0 |
| **Restart BBR every 5 s** | 205.9 | 58.3 |
| | | |
| Restart every 5 s | 207.0 | 58.4 |
| and the timers; quick acknowledgements; the small packet | 205.8; 207.2; 207.3 | |
| Pace at 0.98 of the link's true rate, with no restart | | 59.8 |
| Restart, and pace at 0.96, 0.98, 1, 1.04 and 1.1 of the true rate | | 59.7, 60.8, 61.3, 60.9, 60.0 |
| **Restart, and pace at the rate that the other end measures** | 207.0 | 60.9 |

The timers, quick acknowledgements and the small packet add nothing once BBR is restarted. With one trip in flight, the timers and
the small packet gave 1%, which is not worth an option of new kernels only or another write a message. Restarting every 2 or 8 s is as good as every 5.

## What we chose

The pacer was [later deleted](what-stays.md). It restarts BBR every 5 s, and sets `SO_MAX_PACING_RATE` to the link's rate while a queue stands. The bytes then wait
in the socket, where a retransmission passes them. The limit never falls under 0.9 of the best rate that the link has shown. It goes
if holding back does not drain the queue in 5 s, so that we do not give way for ever to other traffic. A queue counts from three
packets: on the hardest links four was 0.8% slower, and two 2.5%.

| Seeds 1, 2 and 3 | Before | After |
|---|---|---|
| `links`' links, trips a second | 193, 191, 162 | 208, 206, 175 |
| the worst office, over its least step | 1.59, 1.47, 1.68 | 1.37, 1.28, 1.40 |
| with no loss, trips a second | 220, 218, 197 | 232, 230, 208 |
| one trip in flight | 33.8, 33.3, 29.7 | 36.1, 35.4, 31.6 |
| `wire`'s links | 57.3, 55.7, 54.3 | 61.2, 59.4, 58.7 |
| the worst office | 1.28, 1.25, 1.32 | 1.18, 1.17, 1.17 |
| one trip in flight | 18.8, 18.5, 17.3 | 19.0, 18.6, 17.5 |
| a cubic upload's share of the same links | 44%, 44%, 44% | 49%, 49%, 49% |
| a BBR upload's | 50%, 49%, 55% | 52%, 52%, 52% |
| 2 MiB tensors on 20-50 Mbit/s, 8 offices | 25.7, 24.3, 22.9 | 25.7, 24.5, 23.0 |
| one trip in flight | 6.8, 5.3, 4.9 | 6.8, 5.4, 5.0 |

On `links`' links a rival upload's share moved by under one point. A message costs the server 10 to 11 µs before and after
(`benchmarks/channel.py`, nine runs each). With 100 offices on shaped links, the study's process used 12.4 to 13.0 s of processor time
before, and 11.8 to 12.6 s after, for 7% more trips.

`links` itself, cut to 4 offices, one server of 5 cores, a batch of 4 and 60 s, in three alternating runs: 9,370 to 9,600 tokens/s became
9,760 to 10,050 in seed 1, and 5,370 to 5,690 became 5,830 to 5,920 in seed 2.

## What went wrong

- The first version (23b98bc) restarted BBR whatever the queue. A restart sizes the window from the least round trip ever seen, and
  behind a cubic upload's queue the worst office got a fifth of its link where it had had half. It now waits for a short queue (f7558da).
- Between two large tensors a flow on a slow link looked light. Lockstep with 2 MiB tensors on 3-8 Mbit/s lost 2 to 4%. A flow that has filled
  its socket is now left alone for 30 s (cd9932d), and is as fast as before.
- Treating every flow so did not help large tensors: 25.3 trips a second against 25.4, with fewer retransmissions on near links and slower far ones.

## `wire`

Two servers of 2 cores and the offices on the other 4, one machine a seed. Old and new code took turns: 259b715, 23b98bc, 40468fd twice, 259b715, cd9932d.

| | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| Before, tokens/s | 7,009 and 7,018 | 6,839 and 6,801 | 6,504 and 6,645 |
| After, four runs | 7,496 to 7,536 | 7,220 to 7,265 | 7,193 to 7,223 |
| Median office's step over its slowest stage, before | 1.12 and 1.11 | 1.10 and 1.10 | 1.16 and 1.13 |
| after | 1.03 to 1.04 | 1.04 | 1.04 to 1.05 |
| Worst office's, before | 1.26 and 1.24 | 1.26 and 1.25 | 1.42 and 1.29 |
| after | 1.13, 1.13, 1.12, 1.11 | 1.15, 1.14, 1.18, 1.16 | 1.19, 1.17, 1.16, 1.19 |
| after, with no loss | | 1.06 | 1.05 |

The whole scenario, once at 40468fd, with clean audits:

| tokens/s | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| Overlapped | 7,531 | 7,220 | 7,197 |
| Lockstep (before) | 1,424 (1,420) | 1,427 (1,441) | 1,392 (1,329) |
| Textbook | 541 | 512 | 530 |
| Pipelined sync | 1,439 | 1,416 | 1,383 |
| with six times the batch | 4,247 | 3,975 | 4,141 |
| Overlapped in bf16 (at cd9932d) | 1,822 (1,788) | 1,696 (1,666) | 1,685 (1,690) |
| A whole epoch: the lead over lockstep, and over textbook | 3.3x, 9.1x | 3.0x, 8.7x | 3.3x, 9.0x |

The slowest stage is a flood of plain TCP, as it was. A flood pays for BBR's pause, so these ratios are a few percent kinder than the study's.

## `wire` again, at 4b3b054

The overlapped arm and its stages, twice for each seed, on machines set up as above. The audits were clean.

| | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| Tokens/s | 7,505 and 7,426 | 7,245 and 7,251 | 7,159 and 7,180 |
| Median office's step over its slowest stage | 1.04 and 1.04 | 1.04 and 1.04 | 1.05 and 1.05 |
| Worst office's | 1.149 and 1.13 | 1.148 and 1.14 | **1.21** and **1.18** |

The worst office averages **1.16**, against 1.15 in the twelve earlier runs, so it still misses the target of 1.15.

## What is left

The worst office averages 1.15, and misses in most runs of seeds 2 and 3. Those offices have the fastest links, round trips of 250 to 290 ms and
0.6 to 1% loss. Six trips barely cover their round trips, so nothing is left to send while a lost packet is sent again. Told the link's true
rate, the pacer did no better. Only more connections get round the third cause. The study can pretend that the order of messages does not matter:

| Trips a second and the worst office, means of three seeds | `links`' links | `wire`'s links |
|---|---|---|
| One connection | 196, 1.35 | 59.8, 1.17 |
| Trips spread over two (`--connections 2`) | 203, 1.25 | 59.7, 1.14 |
| over six | 205, 1.17 | 60.9, 1.06 |
| Every tensor on two at once (`--copies 2`) | 216, 1.08 | the link is full |

We built neither. The protocol relies on the order of a session's messages, and six connections would take six shares of an office's link. With 2 MiB
tensors they were slower too: 21.5 trips a second against 25.7 (seed 1). Copies double the bytes and the server's cost for each message, and fit only small tensors.

`wire` understates loss at full size, since its tensors have a sixty-fourth of the packets. A coded tensor of 2 MiB has 180 to 370, so on a lossy link
nearly every one waits a round trip. In the study the median office then takes 1.07 to 1.10 times its least step, and the worst 1.5 to 2.0.
