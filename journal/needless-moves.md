# Offices moved once a minute

**Problem.** In six minutes with 100 offices on four real servers, offices moved about 280 times, mostly to and fro between two servers. Middling offices got 55 to 75% of their share.
Placement weighed each server by its pace over five seconds, and acted on a gap of 10%. That pace scatters by about 20%. It also follows the offices: a trip of a deep cut costs more than its few layers say, so whichever server held the small offices looked slow, and lost them.

`tests/protocol/test_steady_placement.py` has both effects around the real rule. The peak is the busiest server's load over a perfect spread. Moves are the range of four seeds, and peaks are means.

| paces averaged over | tolerance | moves in 5 minutes | in the next 10 | peak | one minute after a server halves | four |
|---|---|---|---|---|---|---|
| 5 s (before) | 10% | 210-290 | 453-547 | 1.12 | 1.22 | 1.19 |
| 5 s | and twice the scatter | 52-57 | 66-115 | 1.11 | 1.28 | 1.21 |
| 60 s | and twice the scatter | 4-9 | 0 | 1.05 | 1.33 | 1.13 |
| 120 s | 10% | 14-21 | 0-6 | 1.03 | 1.35 | 1.13 |
| **120 s** | **and the scatter** | 7-13 | 0-1 | 1.06 | 1.41 | 1.18 |
| 300 s | and the scatter | 7-13 | 0-1 | 1.06 | 1.57 | 1.26 |

The long mean does most of it, and balances better too. We kept the scatter and two minutes because real paces also drifted over minutes, which this model leaves out.
The cost is a later answer to a server that slows by less than three times. Slots and loans still follow the quick pace, and a slower server still loses its offices at once. It has not been run on real machines.
