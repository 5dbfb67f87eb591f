# H20, in part: training starved an office's other uploads

**Found by** an earlier test of an office's deployment, and shown again with the [transport study](transport.md). Beside 2 MiB tensors a cubic upload got 1 to 6% of the link, where the manual says about half.
The study's earlier 44% came from links of under 1 Mbit/s, whose queue of 32 packets is many round trips long.

**Cause.** BBR keeps up to two round trips' worth in flight and ignores loss. A queue of one round trip or less then overflows all the time, and cubic takes each loss as a reason to give way.

**Fix** (`wire/sharing.py`). For a minute after its full link has lost 3% of its packets, an office lowers its socket's pace while a queue stands, down to half of its best rate. It rises again when there is none.

**Tests.** `tests/wire/test_sharing.py`, on a model of the link, and on a real socket for the kernel's figures.

A real office (pythia-14m, fp32, 5 Mbit/s, 100 ms, the packet shaper) left a cubic upload 4, 3 and 4% in three spans of 20 s, and now leaves it 34, 45 and 46%. Both audits were clean.
The study at 20 Mbit/s with 2 MiB tensors, one run of 25 to 90 s for each cell, in percent of the link:

| round trip, queue in round trips, loss | the office alone: before, now | a cubic upload beside it: before, now |
|---|---|---|
| 80 ms, 1, none | 100, 96 | 2, 48 |
| 80 ms, 0.15, none | 100, 96 | 2, 40 |
| 80 ms, 4, none | 96, 96 | 54, 66 |
| 150 ms, 0.5, none | | 2, 46 |
| 250 ms, 1, none | 89, 91 | 12, 36 |
| 250 ms, 0.15, none | 94, 90 | 1, **15** |
| 80 ms, 1, 0.5% | | 4, **9** |
| 80 ms, 1, 1% | 94, 94 | |
| 250 ms, 1, 1% | 94, 91 | |

The two low figures are where cubic is poor by itself: it grows slowly on a long link with a short queue, and random loss holds it down. A BBR upload got 43 and 55%, and now gets 51 and 63%.

**What failed.** The first rule acted from the first overflow, and on one reading of the queue. It took BBR's start-up for the link's rate, and the server's bursts for a rival. An office kept 74% of its link alone, and 31% beside a rival.

**Cost.** An office that fills its link alone loses up to 4%. With tensors as large in both directions, as under `bf16` and `fp32`, three links gave -7 to +5%, and the real office above made 26 trips in 15 s where it had made 30.
Beside an upload it runs at about half speed. Small tensors were unchanged: 56.4 trips a second on `wire`'s links both times, and 79.4 against 78.6 on `links`'. With that study's cores overloaded it was 133 against 140.

**Limits.** The best rate is that of the whole connection, so an office leaves less on a link that has since become slower. Only shaped links were measured.
