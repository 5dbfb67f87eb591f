# Where processors are the limit: `busy` and federated LoRA

## The problem

[The first runs](main-job.md#busy) gave 377 tokens a second at a cut of 16, and no time to quality for federated LoRA. An office had room for one trip,
so the server stood idle, and the peer had been tuned only on a small model.

## What was changed

Each change was timed as it was made, but those figures were lost, except for the ones in the commits' messages. Only their sum was measured again.

| commit | change | why |
|---|---|---|
| 5fa4132 | Kept graphs hold their activations in bf16, and an office's heap is no longer trimmed | A layer's graph fell from 24 to 16 MiB, and a forward pass no longer faults its memory in again |
| 6d22c62 | The cut may use that memory. Its headroom fell from a fifth to a twentieth | A deeper cut, with a window of 2 |
| 80d569b | Under a limit, a deep cut's window is sized by even shares | Offices then run freely, and not by their sizes |
| 51cc1c6 | Offices draw the untrained block themselves, and a server loads one step at a time | The block took 7 to 9 s of a slow link. Two teams of threads on the same cores took 54 s to load |
| 8ae8ef2 | A wide model's passes run side by side | Two lanes of four cores made half as many trips again as one of eight |
| 4774faa | But a lane has at least four cores, so `busy` has one | With a batch of 4, smaller lanes stood idle while offices answered, and took up to 30 s longer to load |
| 4fef22e | SOAP steps small matrices in stacks | SmolLM2's 406 matrices queued for the interpreter |
| f00b716 | A lane's weights and gradients go through a file in memory | The pipe copied SmolLM2's 19 MB three times, twice a pass. On pythia-14m [the same idea](lanes.md) had gained nothing |
| 8fa1298 | The random phi knows how common each token is | Or the server checks every trip as one-sided, which real weights do not cause |
| 712c14b | The peer's rounds also run in one process | To tune it on the real weights |

## Time, on random weights

Both versions had four cores of the same 8-core machine as their server. The new code's seven offices had 4 cores each on other machines, and the release's,
which run one layer, shared the server machine's other four. These are slices, one of each, and the new one was not audited.

| | slice | to the first update | tokens/s | end | slowest 1% of steps | largest office |
|---|---|---|---|---|---|---|
| 4309808: cut 20, window 2, batch 4, 4 bits | 137,728 tokens of a job of 200,000 | 34 s | 641 | 11 s | 17 s | 4,071 MiB |
| The release | 10 versions | over 77 s, with its first scoring | 314 | not reached | 50 s | |

**We nearly compared 641 with the release's 209 of the day before.** These machines were 1.5 times as quick, and the lead in throughput is 2.0x and not 3.1x.
In 12 s of the server's samples, passes were half, and the optimizer a quarter. A deeper cut does not shrink the second.

## Gain, on the real weights

The base loss is 3.252, and the release gained 0.323 from 400,000 tokens, so the bar is 0.320. These are whole jobs of seven offices on five to eight shared cores, at seed 1.

| | tokens | gain | an office's peak |
|---|---|---|---|
| Cut 1, batch 4, 3 + 2 bits | 160,000 | 0.311 | |
| The timed run's cut, window, rank and batch, set by hand. It chose 3 + 2 bits for itself | 200,000 | 0.307 | **4,464 MiB** |
| The same | 250,000 | 0.327 | **4,216 MiB** |
| Cut 17, window 2 and 4 bits, set by hand as the rule now chooses (below) | 200,000 | 0.318 | 3,658 MiB |

We had expected 200,000 tokens to be enough, as they were at a cut of 16 with a window of 1. So the deeper cut gave much of its speed back.
At the slice's pace 250,000 tokens take 435 s in all, and the release's 400,000 take 1,350 s before its end: 3.1x.

**The estimate of an office's memory was too low.** For that cut it is 3,940 MiB with the real weights, and the runs took 5 to 13% more. 260 MiB of that is the mapped model file.
On the real weights the rule would have taken a layer less, which is still too many. So the layers now get 18% of headroom (952d595), and the measured fixed part none.
That gives a cut of 17 or 18, **which has not been timed**. The cut of 20 now takes a `clients.memory_mib` of about 4,600.

## Federated LoRA

From `benchmarks/federated/simulate.py`, on the real weights, with the same held-out text. One seed each.

| | rounds | tokens | gain |
|---|---|---|---|
| Two Adam steps a round at 3e-3, averaged | 18 | 129,024 | 0.239 |
| One gradient a round, and our SOAP at the server, at 6e-3 | 36 | 129,024 | 0.289 |
| The same at 4e-3 | 36 | 129,024 | 0.295 |
| **The same** | 50 | 179,200 | 0.322 |
| Rank 8, at 6e-3 | 54 | 193,536 | 0.314 |

So it needs fewer tokens than we do. No gradient of its is late, and both LoRA factors learn in every layer. Its best recipe is not what a user of Flower would
get: that is the first row, with four fifths of the gain.

Seven offices on separate machines, with random weights, finished one round. They then stayed in the second for 90 s, until we stopped them. **We did not find why.** With the real weights it
did not happen. A round waits for its slowest office, so we timed one office of 4 cores alone, on each of the two worst of the seven links, for four or five rounds on a shared machine.

| seconds a round, and of that computing | 30 Mbit/s, 270 ms, 0.5% | 24 Mbit/s, 118 ms, 0.2% |
|---|---|---|
| Rank 16 | 10.5, 4.1 | 10.8, 4.7 |
| Rank 8 | 8.8, 4.7 | 8.1, 4.7 |

Six offices had taken 10.9 s a round the day before. It starts in 13 to 16 s, and an office peaks at 5,804 MiB. Fifty rounds come to about 555 s. If its offices were 1.5 times as quick, as
our timed machines may have been, that is 475 s. Rank 8 needs more than 54 rounds, or over 490 s and 405 s. It may be the peer's best, and we did not find how many.

Against our 435 s that is a lead of 1.1 to 1.3x at rank 16, and perhaps none at rank 8. **The 2x is missed, by a cut of 16 and by a cut of 20.** It would need quality in under 280 s. From 250,000 tokens that is over 1,000 a second, and the server is full at 641.
The peer uses all 28 of the offices' cores for two fifths of the time, and needs no server to speak of. What splitlap has over it here is a smaller office, and no round that waits for the slowest.
