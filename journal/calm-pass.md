# The calm pass

## The problem

At full size on Zen 5 the tier made 14.1 trips a second, which is 1.7 times its limit, and the servers' cores idled for 14%. The target was 16, or 1.49 times the limit.
Only Zen 4 could be had for this work. It multiplies bytes at half of Zen 5's rate, so everything but the products weighs less there.

## Where a trip goes

phi-1_5's shape, cut at 2, rank 128, sampled by `perf`. The first column is four real lanes on four cores, with sums and new versions beside them. The second is one of 16 real servers, for 25 s after a join, without the core that `perf` itself took.

| share of the cores, % | lanes alone | a real server | the multiplying in it, at the peak |
|---|---|---|---|
| The frozen products' inner loop | 58 | 51 | over nine tenths |
| Their panels and outputs, with B's product | 10 | 8.5 | a quarter |
| Rounding their inputs, with A's product | 7.7 | 6.2 | a third |
| The adapter's gradient | 4.4 | 3.5 | three fifths |
| Rounding the adapter | 2.2 | 1.9 | none |
| Attention | 7.9 | 6.6 | three fifths |
| The head, for examined trips and chats | | 2.3 | |
| torch, Python, norms and rotations | 5.9 | 5.0 | none |
| The kernel, under the lanes | 3.3 | 2.8 | none |
| The loop, the exchange and the rest | | 7 | none |
| Idle | 0.3 | 5.0 | |

So seven tenths of the lanes' time is multiplying that the trip needs, and nothing else is over 5%. By the samples' instructions, much of the rest was waiting for memory.

## What each change gains

A layer's six projections, forward and back, on one thread and over cold weights. The builds took turns call by call, for 15 to 30 s. Each gives the same bits.

| | a layer's time |
|---|---|
| **Huge pages** for the weights and the kernels' buffers | -2.6% |
| **All the fetches below,** on huge pages | -6.2% |
| Both, in a more crowded minute | -10.8% |

| without just one fetch | a layer's time |
|---|---|
| The rows of y, spread over the inner loop and not in one burst | +3.7% |
| The adapter's next block, while one is rounded | +3.2% |
| The next band's x, during A's product | +2.2% |
| A band's strips, before they are written | +1.4% |
| A's next slabs | +0.6% |
| The gradient's block, before it is written | +0.2% |
| One slot for a band's sums, to stay in the first cache. Not kept | 0.0% |

These add up to more than the whole, so each is good to about a point.

**Whole trips gained less.** 8f9c5fa7 and the new kernels ran side by side on two cores each, and swapped cores each time:

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before, ms a trip | 4,768 | 4,266 | 4,179 | 4,258 |
| After | 4,529 | 4,211 | 4,014 | 4,206 |
| Page faults a trip, before | 7,752 | 7,753 | 4,022 | 9,319 |
| After | 139 | 418 | 350 | 599 |

That is **3%** on the mean, and from 1 to 5%. The machine was quieter then, and the fetches probably gain most where neighbours take the cache and the memory's bandwidth. With AVX2 and rank 16 they gain nothing: see [the corner](guards-of-0.6.md#the-corner).

## The idle cores

On that real server, each thread's sleeps were traced. The four lanes slept for 8.8 of their 100 s: 8.4 on the GIL, in 20,000 waits, and 0.4 in the allocator. That is 4.4% of the cores, and so nearly all of the idle time.
All the helpers lacked a loop for under a second of the 25, so [the turns](idle-cores.md) have removed the common stalls. What is left is one lane asleep, whose core no helper takes. `perf` took a core meanwhile, which may have lengthened the waits.
A lane's Python has no hot spot: 54,000 calls a trip, of which the buffers' pool is the largest part, at 0.6% of a trip. Four lanes on four cores idle for 0.3%, so no cure could be tried on one machine.
In the next full run, the six servers whose hosts took at most 3% were idle for 4 to 8%. The mean of 9% came from those whose hosts took up to 42%.

## Not built

| idea | why not |
|---|---|
| Winograd's product in 7 bits | By arithmetic it is the one change worth 14%. But it doubles the rounding error, so phi-1_5 would diverge by about 0.004 nats, and [the probe](eight-bits.md#the-probe) allows 0.003. |
| Strassen's, with each sum rounded | An eighth of the products, for the same doubled error. |
| Rounding the adapter once a version | At most 2%, for 234 MB a version. |
| A cheaper exponential in attention; one sweep for the checksum and the norm; adding q's, k's and v's gradients in place | By the profile 0.4 to 0.8% each, and each changes the bits. |
| Fewer examined trips | An examination costs an eighth of a trip. Every session's first has one, which is 1.5% of a slice's pace and 0.4% of a long job's. It guards a promise. |

## What stands in the way

**The target is missed.** 3% on 14.1 is 14.5. The products are at the processor's peak, and what else there is comes in pieces of 1 to 3%. The next step is a process for each lane, or a layer in one call, for the 4 to 8% that the GIL idles.

## A server's memory

At full size the 16 servers peaked at 15.5 to 17.5 GiB, where `plan` had listed 22 to 24 for that job. The budget of 7.8 is only for accepted work and checkpoints.
A server has 2.2 GiB once it has loaded, 10 after a minute of trips, 13 once it has saved, and 16 while it saves again. At 12 GiB, about half was whole copies of the adapter and of checkpoints.
One server of a small model, with a budget of 64 MiB, took in 400 light offices within 37 s. It grew from 510 MB to 643 and 640 in two runs, and then stayed there for two minutes. `plan` stated 741 and 735.
So both are within what `plan` states, and nothing was changed. The pool of buffers may keep a quarter more than its peak, and less slack might spare a gigabyte. But fresh memory cost 17 microseconds a page on these machines, and that trade could not be measured on one.
