# A whole layer in C is quicker, and we did not keep it

## The problem

On one machine, `fleet`'s offices fill their cores before the servers do. `perf` on a machine of 67 offices showed why. Of the time that it was busy,
the layer's kernels had 11%, the interpreter 34%, torch 23% and libc, mostly `malloc`, 7%. A trip is over a hundred small calls to torch, each with a cold cache.
On a server the same calls are about a third of a pass, and they are what makes a small pass dear.

## Options

**Run GPT-NeoX's layers in one call** (88162b0 and bdecf42, taken out in e864c15). About 260 lines of C and 170 of Python did the norms, the rotation, GELU and the residuals
around `narrow.c`'s products, forward and backward, for widths up to 256. On pythia-14m its gradients were as near to fp64's as torch's are.

**Trim what lies around the model's own layers** (4d10db9, kept). An office ran the model's masks and positions for every embedding, picked out labelled rows when all
were labelled, computed a loss that it threw away, woke its loop for work with nothing to send, and counted spare cores with only one to use.

| one run each | the release | native layers |
|---|---|---|
| Separate machines, 45 s: tokens/s | 294,600 | 348,900 |
| Capacity, and the share of it | 400,000: 74% | 491,000: 71% |
| An office's forward, loss and backward passes, median ms | 2.02, 0.93, 1.37 | 0.84, 0.91, 0.59 |
| One machine of 8 cores, with 4 servers, 100 offices and the packet shaper: tokens/s | 61,600 | 99,700 |
| Capacity, and the share of it | 121,000: 51% | 147,400: 68% |

The trimming, with the quicker codec and head that came with it, was timed on that machine of 8 cores while its speed fell by half. In five pairs, in thousands of tokens a second,
it made 61.5, 50.0, 24.8, 44.0 and 44.3 against the release's 51.0, 41.8, 22.7, 31.2 and 33.6: from 9% to 41% more. One more run, just before the second pair, made 59.9. All these also had passes of 16, and the first had the old head. Two with
passes of 8 made 43.3 and 42.8, between the last three pairs. The offices' cores were never idle. `links`, cut to 4 offices and 150,000 tokens, is unchanged: 8,310, 8,330 and 7,760
tokens/s against 8,270, 7,810 and 8,320.

## Why we took it out

It is a second copy of one family's layer, which must follow every change in `transformers`, and the design has a block run the model's own modules. It serves only models
too small for real use: in a wide layer the products dwarf the calls. And on separate machines it does not move the share of capacity, since capacity gets it too.
The share on one machine did rise, so the price is that there the offices are still the limit.

## What else we tried

- **Keeping an office's freed memory**, as a server does: 50,200 and 44,700 tokens/s, against 59,900 and 50,000 without. With glibc's fast bins off and the thread as `SCHED_BATCH` too: 51,100 and 46,300.
  The machine was slowing throughout, so this shows only that neither is a clear gain.
- **One buffer for a whole pass's saved values.** Past 32 MiB glibc maps it afresh each time. At passes of 16 the kernels' share of the core fell from 69% to 56%.
- **Forward and backward for one or two sequences at a time**, to stay in the cache. We expected a tenth, and it was 5 to 8% slower.

We did not try several trips in one pass at an office. Their gradients return one by one, and each makes its own update.
