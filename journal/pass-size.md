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

On one machine the offices are the limit. Each takes 6 ms of a cold core for a trip, and their profile is flat: the layer's own forward and backward passes are under half of it.
