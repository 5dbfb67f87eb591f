# Larger passes do not bring `fleet` to 85%

## The problem

`fleet` reaches about three quarters of the tier's capacity. A trace of every pass on one-core servers showed where a trip's 6.0 ms go:

| ms a trip | |
|---|---|
| The passes at their best size of 16: capacity | 4.55 |
| Smaller passes: 5 backward and 7 forward, with 2.6 ms fixed for a pair | 0.4 |
| The codec and the checks | 0.3 |
| The event loop, TLS and the step | 0.7 |

That makes a ceiling of 76%. With free passes of any size it would be 82%. Only the second row looked cheap to remove.

## Options

All were edits of two constants and one condition. *Seats* is the most that a server holds at once.

On one machine, with 4 equal servers, passes of 16 with the loop held in every pass gave 177 trips a second for each server against 160. A first trial had shown no gain,
because its offices had too few cores. So we went to 16 separate machines, whose cores differ by up to twice, with 400 offices and runs of 45 s:

| passes of | seats | loop held in forward passes | thousand tokens/s | servers idle |
|---|---|---|---|---|
| **8: kept** | 12 | no | 295, 302 | 4 to 5% |
| 8 | 16 | no | 306 | 5 to 6% |
| 8 | 32 | no | 295 | 7 to 10% |
| 12 | 36 | no | 299 | 7 to 8% |
| 16 | 16 | yes | 257 | 14 to 29% |
| 16 | 24 | yes | 252 | 5 to 31% |
| 16 | 24 | no | 293 | 7 to 15% |
| 16 | 32 | yes | 293 | 12% |
| 16 | 32 | no | 314 | 7 to 9% |

Then the best against the kept one, alternately, in steady trips a second: 2,428 and 2,550 against 2,382 and 2,372. With the passes' thread at idle priority, so that the step
would never wait for it, the best made 2,362 and 2,337.

## Why we kept 8

What a larger pass saves comes back as idle time. A version ends when its last backward pass does, a server's share is only 25 trips, and forward passes, a quarter of the work, are all that can fill the wait.
The best gains about 4%, where like runs differ by 5%, and it would still miss the target. It costs 80 MiB, and a server that turns slow would hold nearly three times as many seats.

## A second try, which we also took back

`perf` suggested that two thirds of the loop's time goes with the number of passes and not of messages, since each pass leaves the caches cold. On new machines, passes of 16 with 32 seats
then gave the layers' kernels 53% of a core against 49%, and we landed them (881a5cd). An hour later the same machines were a third slower and more uneven, and the gain was gone.
Thousands of tokens a second, in alternating runs of 27 s:

| passes of, seats | steady machines | uneven machines | servers idle, steady and uneven |
|---|---|---|---|
| **8, 12: kept** (66713f1) | 264 | 216, 211, 214, 195, 188 | 0.5%, 1 to 2% |
| 11, 22 | | 196, 189 | about 5% when uneven |
| 16, 32 | 289 | 217, 215, 180, 167, 179 | 3%, 7 to 12% |
| 16, 40 | 267 | | 4% when steady |

With 32 seats a version's whole batch goes out at its start, by each server's recent pace, and all wait for the core that has just slowed. `slow-shard` did not change: 18.2 million tokens
against 18.1 with a slow server, and 20.3 for both without. Our mistake was to land it on two pairs from one quiet half hour.

These were tried with the native layers of [native-layers.md](native-layers.md), one run each, by the kernels' share of a core:

| | kernels | idle |
|---|---|---|
| Passes of 8 | 69% | 1 to 3% |
| The same, with the loop held in forward passes too | 64% | 8% |
| Passes of 16, 24 seats | 70% | 6% |
| Passes of 16, 32 seats | 72% | 2% |
| That, with the loop never held (one server) | 71% | 4% |
| That, with the step's exchanges in 16 bits | 73% | 3% |

In a version of 137 ms, a server's last backward pass ended 19 ms before the close, the step took 17 ms, and the next backward pass began 5 ms later. Forward passes took 40 ms, so they just fill that gap.

**The codec** now rotates rows where they lie, without two scalar transposes (accaceb). At width 128 a payload takes 32 µs to encode and 16 to decode, against 40 and 25. At width 2,048 it is 3.0 and 1.9 ms,
against 5.2 and 3.1. At width 64, which no benchmark has, it is twice as slow. Beside the native layers, its share of a server's core fell from 3.2% to 2.1%.

On one machine the offices are the limit: see [native-layers.md](native-layers.md).
