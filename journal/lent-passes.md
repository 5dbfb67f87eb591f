# Lent passes

## The problem

An office has one session, so one server ran all of its passes. The data plan ends all offices together, so the largest set the job's pace:
at a skew of 1.0 it has 15% of the text, and its server 6% of the tier. In `plan`'s model of the main job, an epoch took 2.45 times the tier's floor even with lagging gradients.
A server that turned slow also kept its offices until it had finished their accepted trips itself.

## Designs

| design | why not, or what it gave |
|---|---|
| Several sessions for one office | Not built. It splits the ledger, on which *once* rests. |
| The lender returns one sum for many trips | Not built. A lender runs about two trips a version at a batch of 32, and a sum can span no more than the lag. So sums stay small: at 13.5 MB each in bf16, 1 to 3.5 lent trips a second would take 11 to 39% of the home's gigabit (arithmetic), beside the step's exchange. Tensor 4 would also wait for the sum, and one bad trip would spoil it. |
| The home tells the lender at once to add the gradient | Not built. That message races the leader's close, and must never be lost. |
| **The lender keeps the gradient, and the home names it in the step's exchange** | Chosen. The step sums over all servers anyway, so no gradient travels for a loan. The names arrive with the step, or the step fails. Each pass is taken or given up by itself. It costs two small exchanges a step, only while some server borrows, and the lender holds each gradient until that step. |

The checksum goes home and is logged there, while the gradient is added at the lender. So the audit's sums check the settlement itself, and a system test shows that they notice a lender that leaves one out.

With no sum to fill, any pass can go to any server. So the home chooses for each pass, from the queue lengths that come with its slots.

## On a real tier

`python -m benchmarks.paced_loans`: 16 servers whose speeds differ by a fifth either way, and 40 offices, of which the largest has 15.9% of 2,049 trips. A tiny model's passes sleep as long as phi-1_5's.
Its tensors are small, so this does not load the links. One whole epoch, with its start and end, at a batch of 32, a window of 16 and a lag of 4. One run each.

| | trips/s | over the tier's floor | lent | audit |
|---|---|---|---|---|
| Without lending | 5.43 | 2.16 | 0 | clean |
| With | 10.69 | 1.10 | 16.1% | clean |

Where it can gain nothing: pythia-14m, two servers and four offices at a skew of 2, all on two cores. 29.7 trips/s with a tenth lent, against 30.0, and a held-out loss of 0.708 against 0.711. One run each.

## In `plan`'s model

`python -m benchmarks.studies.lent_passes`: an epoch of 8,000 trips, 400 offices at a skew of 1.0, and 16 servers that take 1.42 s a trip on two lanes. The largest office has 28 Mbit/s.
Unless a row says otherwise, the batch is 32, the window 16 and the lag 4. Each figure is the epoch's time over its floor.

| | without | with |
|---|---|---|
| As above | 2.45 | 1.11 |
| A lag of 2 | | 1.09 |
| The derived batch of 128, lag of 2 and window of 15, on four lanes | 2.46 | 1.07 |
| Servers 2.5 times as quick, on four lanes, with a lag of 6. The office's link is the floor | 1.86 | 1.03 |
| The same at 50 Mbit/s, with a window of 16; of 22 | | 1.16; 1.09 |
| A skew of 0.7, where next to nothing is lent | 1.01 | 1.01 |
| A skew of 0.7 on 64 servers, with a batch of 128 | 3.72 | 1.11 |
| Exact gradients | 3.78 | 1.98 |
| Lockstep | 3.30 | 2.34 |
| Lockstep with a batch of 256 and a window of 48 | 2.52 | 1.22 |

Exact gradients and lockstep wait at each version however the text is spread: with 100 equal offices they took 1.75 and 2.07 times the floor.

## What each rule gained by itself

The first two are with 100 offices, of which the largest has 16%.

- **A borrower reserves all its slots.** With exact gradients a server reserves a third of its share, so that the others wait less for it. For a borrower that was the wrong way round, since they wait for its office anyway: 3.9 trips/s became 5.6.
- **The window counts lanes.** The recipe took a trip's time at the server to be the server's pace, which is too short by the number of lanes. On four lanes its window of 12 gave 1.24 times the floor, 16 gave 1.08, and the new 23 gave 1.07.
- **A slow server lends.** In the simulator, one of three servers slowed to a twentieth, at five different moments. Its last office had left after 97 to 138 s. With two loans for each lane it took 18 to 60 s, since the slow lanes still took passes. With no cap, 18 to 41 s. It still ends the passes that it has begun, and those whose graph it holds.

## Mistakes

- A lender kept the weights of waiting loans and of kept graphs, but not of a forward pass under way. A step during that pass freed what its graph needed. The simulator found it at the fifth seed.
- `@dataclass(eq=False)` on a subclass of a dataclass with no fields inherits an `__eq__` by which all instances are equal. So `list.remove` took the wrong loan, and one ran twice.
- The first draw of jobs for the simulator lent 406 passes in 60 seeds, since most had a window of 1 or a budget of a few trips. `--loans` now draws jobs that lend: 800 seeds had 27,928 loans, and none failed.

## Not measured

Real phi-1_5 passes on separate machines, and GPUs. A lent trip sends about 2.3 MB between servers (arithmetic), of which tensor 1 goes twice.

## Lockstep's window

Lockstep derived a window of 1, so the largest office made its share of each batch one trip after another. In the same model, with 400 offices at a skew of 0.7, a batch of 128, and `lanes=4 pace=0.6 alone=3.4 step=0.43 trips=4000`:

| window | 1 | **8** | 10 | 12 | 24 |
|---|---|---|---|---|---|
| trips/s | 6.8 | 19.8 | 20.1 | 20.0 | 19.0 |

That office's share of a batch is 7.4, and a wider window gains nothing. So the window is that share, rounded up, within the office's memory. All its trips are in one version, so the gradients stay exact.
Four times the servers' budget gave 19.9. `compare` and the small scenarios still set a window of 1, so their ratios are against that lockstep.

## In a drain

In [a run at full size](where-the-time-goes.md), twelve servers stood idle for 38 s before a regrouping. The other had accepted 17 trips, and its host had slowed it to half of their pace: too little to count as slow.
So in a drain, a server borrows if its backlog would end 3 s after the tier's mean. Mean seconds of five stops in the simulator, with four servers of four lanes, of which one has just slowed:

| times slower | 1 | 1.7 | 2.5 | 5 |
|---|---|---|---|---|
| Before | 10.8 | 11.2 | 23.7 | 35.7 |
| Borrowing | 10.7 | 11.6 | 18.9 | 35.7 |

Only trips that have not begun can be lent, so the rest is its own passes. At five times it borrowed already. No real servers have run this.

In that run, passes that a death had cut off from their generation also set two servers' pace, at three times the usual, and they lost their offices. We think that the regrouping stalled them. Such passes are no longer counted.
