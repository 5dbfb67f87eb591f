# The corner and the guards of 0.6.0

Each was timed against release 0.5.0 (daea5802), alternately, three times each, on 32 virtual cores of Zen 3 that ran nothing else. **Those have only AVX2.** Every run that ended had a clean audit.

## The corner

`python -m benchmarks assistant-corner --only async`, at 88fddb23. Both sides derived a cut of 2, rank 16 and no lag.

| in the order run | 0.5.0 | 88fddb23 | 0.5.0 | 88fddb23 | 0.5.0 | 88fddb23 |
|---|---|---|---|---|---|---|
| Trips a second | 0.768 | 0.743 | 0.771 | 0.779 | 0.763 | 0.661 |
| Trips saved | 81 | 83 | 83 | 83 | 82 | 78 |
| The first update, s | 92 | 85 | 86 | 85 | 85 | 94 |
| The whole run, s | 259 | 310 | 252 | 301 | 266 | 343 |
| A server, MiB | 5,973 | 6,196 | 5,959 | 6,012 | 6,101 | 5,912 |
| The cores waited for their host, s | 2 | 1 | 2 | 1 | 2 | 48 |

- **The pace has not risen:** a median of 0.743 against 0.768, and the host took time from the last run. [The kernels' changes](calm-pass.md) do not reach this job. With AVX2 and rank 16, a layer's projections took 492 ms against 495.
- **The whole run is 50 s longer,** with 800 more seconds of processor time. Its start and its slice are no longer, so that is in its ending. With a tiny model and eight offices, one run each, an office's last score took 14 held-out passes where 0.5.0's took 6: it now judges twelve micro-batches of its chats, vouched for or not.
  For the corner's 18 offices that is 144 more passes, or about 50 s by its pace. So it is the price of counting every chat, and no wait. That release's second round was longer (24 passes to 4), which is why a small job can end sooner now.

## The guards

At 424e2563, all shortened, and four at a time on eight cores each. `fleet`, `slow-shard` and `churn` had **a quarter of their size,** 4 servers and 100 offices. Only the overlapped arms ran, so no ratio to lockstep was taken.
Each turn was cut off after three minutes, and a dash is a run that had not ended by then.

| | 0.5.0 | 424e2563 |
|---|---|---|
| `links`, 300,000 tokens: tokens a second | 6,985, 6,717, 7,533 | 7,208, 7,448, 7,112 |
| fall in held-out loss | 0.257, 0.254, 0.249 | 0.259, 0.260, 0.253 |
| stale drops, of 2,344 | 0, 0, 6 | 2, 0, 1 |
| `fleet`, 30 s: tokens a second | 9,618, 9,306, 11,708 | 10,797, 11,781, 11,264 |
| slowest 1% of trips, s | 5.9, 12.0, 5.3 | 5.8, 10.8, 6.5 |
| stale drops, of about 3,000 | 20, 52, 42 | 36, 74, 45 |
| `slow-shard`, slowed, 70 s: tokens a second | 7,510, 7,233, 9,193 | 7,893, 8,378, 8,670 |
| most bytes held | 1,137,300 each | the same |
| its clean arm, 30 s: tokens a second | -, -, 14,790 | -, **13,631, 13,094** |
| `churn`, 102 s: tokens a second | -, 11,670, 13,368 | 10,961, 12,625, 11,988 |
| from a server's kill to an update, s | -, 2.1, 2.4 | 4.8, 2.0, 2.5 |
| slowest 1% of trips, s | -, 13.0, 13.4 | **18.9, 18.7, 20.1** |
| `wire`, 30 s: tokens a second | -, -, 4,641 | -, -, - |

- `links`, `fleet` and the slowed tier are no worse. So the shortened step costs `links` nothing that shows.
- **`churn`'s slowest trips take 6 s longer,** in every run. That is the length of the new wait for a server with a lease, but updates resumed as soon as before in two runs of three. It was not traced.
- `slow-shard`'s clean arm was 8 to 11% slower than 0.5.0's one finished run, which had that side's quickest turn.
- **`wire` was not measured.** Two of the new runs reached their limit with 151,296 and 151,424 tokens saved, and 0.5.0's one accepted 153,728.
- A quarter of the tier was slowed, so `slow-shard`'s target of 80% does not apply. It kept 61 and 66% of the clean arm, and 0.5.0 kept 62%, for a best of 77%.
