# One crew for all of a server's passes

## The problem

At the [real size](real-size.md) a server's cores were 17% idle while its lanes read 99% busy. `benchmarks/studies/lane_pace.py` shows it on one machine:
real lanes, beside a neighbour that takes half a core. Unless noted, times are one run of 8 to 15 s of phi-1_5 at 512 tokens on a busy Zen 5 virtual machine. Like runs differ by a tenth or more.

We blamed `FairShare`, which gave up a core for the neighbour's half. It did, at all 507 looks. But with that rule off, the idle share only went from 9.5 to 8.5%.
**The cause is that a thread belongs to one lane.** It sleeps through that lane's serial parts, and whenever its partner has lost its core.

## Options

| ms a trip, with the neighbour | 4 cores, 12 layers | idle | 8 cores, 23 layers | idle | MiB |
|---|---|---|---|---|---|
| Two threads for each lane, as it was | 1,079 | 9.5% | 766, 862 | 12% | 6,687, 6,156 |
| The same, and no core is given up | 975 | 8.5% | | | |
| Two threads, and [reused buffers](memory.md#reusing-the-kernels-buffers) | | | 836 | 12% | 4,863 |
| A lane on each core, and reused buffers | | | 789 | 5% | 6,457 |
| **A crew, and reused buffers** (0677fd4) | 721 | 2% | 729 | 5% | 4,735 |

So it gains about 1.1 times on 8 cores, and the first column's 1.5 is partly the machine's drift. Eight more runs on 8 cores are left out, since other programs shared the cores.
In a real run with a lane on each of three cores, the old code made 0.474 trips/s in 7,797 MiB, and the new 0.496 in 5,947.

A lane on each core needs ten graphs at 8 cores, and its trips last twice as long. In a crew (`team.c`) each lane has one thread, and every other core helps with the loop of any lane.
Layers in floats spend their time in torch, so they keep the old sharing. A server of 32 cores now has eight lanes, and twice the budget for their graphs.

## What a trip's time goes on

The int8 loop makes 408 billion multiply-adds a second on a core whose peak is 421. It is 67% of a layer. Attention is 9%, and rounding, mixing, the adapter and the activation 15%. At a cut of 15 the shares were nearly the same.

| a layer on one core, beside the unchanged code | ms | |
|---|---|---|
| Two trips in one product | 176 each, against 179 | Not built |
| Huge pages (507201f) | 185, against 190, with the same shares | Taken back |
| Winograd's product in 7 bits, a mock-up for speed alone | 164, against 179 | It [doubles the error](eight-bits.md). Going backward only, it would gain 4 to 7% |

| billions of multiply-adds a second on 4 cores, taking turns | SmolLM2-360M | phi-1_5, with the neighbour |
|---|---|---|
| **A thread spins for 0.3 ms before it sleeps** | 447 | 902 |
| For 0.03 ms; for 5 ms | 426; 438 | 822; 869 |
| One more helping thread than cores; two more | 411; 419 | 870; 848 |

SmolLM2-360M gained nothing that we could see: 699 and 793 ms before on 4 cores, and 762 and 773 after. Two lanes took 667, so its four queue for the interpreter.
One of its layers takes 71 ms on one core, against a floor of 43.

## The interpreter

On separate machines, servers with about 50 offices at deep cuts were still 30% idle. A profile put half of their lanes' time in calls that do next to nothing, such as `torch.empty`, and
half of the main thread's in TLS. Each such call lets go of the interpreter. From the samples and our estimate of the calls, getting it back took 0.2 to 0.35 ms. So there are now fewer:

- A fold evens all layers in the same calls. It had made about a thousand.
- A product's scratch is in C, a saved tensor is not detached or cast for nothing, and a gradient is flattened in one call.
- TLS is read only at a record's end.

Beside threads that stand for the folds and TLS, the first two together took a trip of 6 layers from 581 ms to 487, and a fold from 28 ms to 15. The third was not timed.
Here a wait is far shorter than on those machines. Threads that keep idle cores awake gained nothing here (797 against 795), and were not tried there.

Python is about 4.5% of a layer, so by arithmetic one process cannot use much over 20 cores. Left to try: replaying a layer's calls from C.
