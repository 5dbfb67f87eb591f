# Measuring the main job

The release's headline came from a 14M model. `wide`, `busy` and `skewed` measure real tensors, a real 1.3B model, and time to a real
model's quality. This page has every run, in order, and what each one showed. "New" is the code of that quarter of an hour.

## How they are measured, and why

- **Each arm is a whole command with its own defaults.** Only the keys that a scenario sets are passed on, so the release runs as released.
- **Every twentieth document is taken out of the corpus first.** The two versions choose held-out documents differently, so their own scores do not compare.
- **Each length of job is its own run.** The rate now decays to the job's end, so an earlier checkpoint of a long job says little about a short one.
  The release's time is its whole run, though it had 99% of its gain a few percent sooner.
- **Machines** were virtual AMD EPYC (Zen 5) of 4 or 8 cores. Like machines differed by up to 1.6x: the release made 644,000 SmolLM2 tokens on one and 403,000 on another.
- **Real packet loss on separate machines.** The stream shaper only imitates loss, and loss turned out to set the window. The kernel had no netem, so each
  office got a namespace behind the packet shaper's relay, with its machine as the gateway. For the release, `benchmarks/apart` and the scenario were laid over its checkout.
- **`busy` is measured in two halves.** phi-1_5's weights could not be had on the quiet machines. So time is from random weights of its shape
  there, and gain from the real weights on a crowded machine, with the cut and batch of the timed run before it. Lateness differs between the two.

## `wide`

25 offices and an epoch of 2.04M tokens. Four servers of 4 cores on 8-core machines, and the largest office alone on 4 cores. It has 658 micro-batches.
The release's other offices shared three machines of 4 cores, and the new code's one of 8. From the third new row on, the textbook runs' servers had the other
four cores of the servers' machines. Start runs to the first accepted micro-batch, and end from the last update. One run each.

| 35 Mbit/s, 190 ms, 0.5% | seconds | start, training, end | largest office's trips/s | slowest 1% of steps |
|---|---|---|---|---|
| The release | 276 | 7, 233, 36 | 3.1 | 5.2 s |
| The release again | 282 | 7, 234, 41 | 3.2 | 5.2 s |
| 2 + 2 bits, window 9, two held-out batches an office (cold machines) | 192 | 20, 151, 21 | 5.0 | 5.6 s |
| And held-out tensors at 8 bits, no reserved slots | 160 | 19, 134, 7 | 5.5 | 6.4 s |
| And K growing with the window, now 12 | 156 | 18, 132, 6 | 6.0 | 7.8 s |
| And a lead over the data plan, window 14, but 3 + 2 bits | 155 | 16, 133, 7 | 5.3 | 7.8 s |
| Batch 14, window 12, on other machines in a slower hour | 165 | 20, 138, 7 | 5.1 | 6.2 s |
| The same code at 2 + 2 bits by hand, for which it chose batch 23 and window 18 | 136 | 15, 113, 7 | 6.6 | 9.2 s |
| Lockstep, at the 4 + 4 bits and batch of 12 that it chose | 2,102 | 19, 2,072, 11 | 0.3 | 12.5 s |
| Textbook, with its other offices on one 4-core machine | 3,432 | 31, 3,395, 7 | 0.2 | 19.2 s |

| 20 Mbit/s, 300 ms, 1% | seconds | start, training, end | largest office's trips/s | slowest 1% of steps |
|---|---|---|---|---|
| The release | 457 | 8, 399, 50 | 1.8 | 5.5 s |
| 2 + 2 bits, a window under 12 | 313 | 20, 279, 14 | 2.5 | 5.1 s |
| Held-out tensors at 8 bits, window 15 | 227 | 19, 200, 8 | 3.6 | 9.0 s |
| A lead over the data plan, window 13, but 3 + 2 bits | 256 | 19, 228, 9 | 3.1 | 8.6 s |
| Batch 12, window 10, on other machines in a slower hour | 267 | 11, 245, 10 | 2.9 | 6.8 s |
| Textbook | at 73% after 3,500 | | | |

At that point the 2x was met at 2 + 2 bits on both links (2.06x and 2.01x), and missed at the default 3 + 2. Lockstep's lead of 13x flatters us: we did not tune it,
and its largest office takes 3.1 s a step where its own link would allow under 1 s. At that pace the lead would be 3 to 4x.

What the profiles showed, in the order in which it was mended:

1. **Scoring in fp32** took about 65 s of the release's 276: the first held the largest office to a trip a second for half a minute.
2. **The window, not the link.** We had guessed that a trip takes about 1 s. It takes 2.0 to 2.3 s, since a lost packet stalls everything behind it,
   in each direction. So halving the bytes gave 5 trips a second where the link allows 7.4, and K = 10 capped the window.
3. **The largest office was refused** for 13 s near the start, because small offices that were moving between servers held the data plan back.
4. **Gathering** costs 9 to 12 s that the release did not pay. It is still there.
5. **A third bit for tensor 1** came in for the sake of learning, and gave back what 3 had won.

A first try had two servers on 4-core machines. Their threads fought with the machines' network tunnels, so processors did not keep up, and we stopped it.

### The next day

The same epoch, with two 8-core machines for four servers of 3 cores, and one for the other offices, for both versions. Runs are in their order. The kernels were compiled beforehand.
The first thing found was that [links were mistimed](link-timing.md), so that the window was a matter of luck. All rows have that mended.

| | seconds | start, training, end | window | largest office's trips/s | slowest 1% of steps |
|---|---|---|---|---|---|
| First link, with two held-out batches an office and less room in the window | 141 | 9, 121, 11 | 17 | 5.5 | not kept |
| The release | 292 | 7, 246, 40 | 6 | 3.1 | 5.3 s |
| Worst link, at 07e5299's rules | 248 | 14, 226, 8 | 16 | 3.1 | 6.4 s |
| The release | 444 | 7, 395, 42 | 6 | 1.8 | 5.8 s |
| First link, at 07e5299 | 137 | 11, 122, 4 | 18 | 5.6 | 5.7 s |
| The release | 295 | 7, 243, 46 | 6 | 3.1 | 5.4 s |
| First link again | 137 | 10, 121, 6 | 18 | 5.6 | 6.3 s |
| The release | 286 | 7, 243, 37 | 6 | | not kept |

**The ceiling on the worst link is about 1.9x.** A trip uploads 671 KB, and with a standing queue TCP carried 3.2 to 3.3 a second, which is 92% of the link's payload rate.
That is 203 s, before 3 s for the first trip, 3 for the last, and 22 of start and end. The run above also lost about 10 s, when two offices on different machines and servers
slowed at once. We did not find why. Kept graphs were not the cause, as we first guessed, since the trips' ages were not 0.

| the second design | first link | worst link | phi-1_5's gain at 205,000 tokens | its gradients' bias, at the server and the office |
|---|---|---|---|---|
| **3 + 2 bits** | 137 s | 248 s | 0.3075 | 6%, 9% |
| 2 + 2 bits (b279a7a, reverted) | 136 s against 165, the day before | 227 s against 256, likewise | 0.3070 | 16%, 19% |

The gains are from one seed of the one-process study, halfway through its schedule, at 25 offices and a batch of 20. So two bits kept 99.8% there, and would probably pass 2x on both links.
They are not the default because the bar for bias is 10%, and a bias matters more the longer a job runs, which we could not test. `wire.bits` sets them.

**With the tokens saved, 4x is not shown.** At a cut of 1 and 3 + 2 bits, seven offices and a batch of 4, 160,000 tokens of phi-1_5 gained 0.311, against the release's 0.323 from 400,000.
At a cut of 16, 200,000 were enough. Half of the first link's training, with the same start and end, comes to 3.7x, and five eighths, as at a cut of 20, to 3.1x. No run had both `wide`'s batch and the real weights to its end.

### Lockstep, tuned

The 13x above came from a bug in sharing slots, or so we thought. With it mended (05edf00), lockstep is no quicker. These are slices on one crowded machine, with a one-core server and no scoring.
A batch of 6 is the least that has the largest office in every version. An epoch is 658 of its steps.

| 8 minutes each | seconds between its steps | the epoch at that pace | its own trip | 658 of those |
|---|---|---|---|---|
| Lockstep at 3 + 2 bits, first link | 4.4 | 2,900 | 1.9 | 1,260 |
| With a batch of 12, and more company on its cores | 5.2, but 2.2 in the last minute | | | |
| Worst link | 5.0 | 3,300 | 3.2 | 2,090 |
| Textbook, first link | 6.7 | 4,400 | 3.7 | 2,410 |
| Worst link | 8.1 | 5,300 | 6.0 | 3,950 |

Two-minute slices on quiet machines were as slow: 3.8 s a step in the second minute at a batch of 6, and about 6 s over the first 75 s at 12, on separate machines. A version waits for the slowest of its offices,
probably one that sends too seldom for TCP to find its rate. With a batch of 12 the small offices spend their lead first, and later versions are quicker, so a slice flatters us.
The docs therefore give the last column, which no batch can beat. We had guessed that office's trip at under 1 s, but it too waits for lost packets.

### 400 offices

6M tokens, at rank 64, a batch of 90 and a merge every second version. Sixteen servers of 2 cores shared six 8-core machines, and 399 offices five. One run each, with clean audits.

| | seconds | start, training, end | largest office's trips/s | slowest 1% of steps |
|---|---|---|---|---|
| New | 188 | 19, 153, 16 | 4.5 | 5.5 s |
| The release | 379 | 13, 308, 58 | 2.7 | 31.7 s |
| New, with the leader killed 45 s into training and back 15 s later | stopped at 141 | | 3.5 | 45.5 s |

The largest office fell short of its 5.6. Its window was 12, where the third run's was 16, so its link had still been timed low, while 400 offices timed theirs.
The servers were also 57 to 82% busy. After the death, updates resumed in 2.3 s from a checkpoint 13 s old. The server's return stopped them for 5 s more.
A step is timed from its first acceptance to its last update, so one that was rolled back counts its wait. Screening declined one honest trip of that run's 5,600, which is then sent again.

With hundreds of offices some small one is nearly always moving, and the data plan's clock waited for each. It now waits only for a large one. The simulator at this size showed no
difference (118 s either way, with 51 moves), but the real run had 157 moves, and with three a second the simulated largest office does stall.

## `busy`

These are the first runs. [busy.md](busy.md) has the later ones, and federated LoRA's time to quality.

| time, on random weights | tokens | seconds | start, training, end | tokens/s | largest office | slowest 1% |
|---|---|---|---|---|---|---|
| The release | 400,000 | 2,047 | 36, 1,918, 92 | 209 | | 16.1 s |
| Cut 6, by our mistake: the job file pinned a window of 6 | stopped | | | 215 | | |
| Cut 17, window 1, batch 4 | 180,000 | 505 | 67, 416, 23 | 435 | **5,102 MiB** | 8.7 s |
| Cut 16, batch 3, smaller graphs, less scoring | 180,000 | 505 | 42, 448, 15 | 402 | 3,365 MiB | 11.5 s |
| Cut 14, window 2, batch 4, in a slower hour | 250,000 | 738 | 47, 672, 18 | 373 | 3,217 MiB | 11.3 s |
| Cut 16, window 1, batch 4 | 200,000 | 586 | 39, 530, 16 | 377 | 3,282 MiB | 10.1 s |
| The release, on the new runs' machines | 80,000 | 524 | 37, 403, 84 | 199 | | 62.8 s |

The new runs had six machines for seven offices, so two small offices had 2 cores each. The first release row is from other machines, with seven.
A server with 8 of the 24 layers makes only twice the release's tokens. It also steps the offices' layers with SOAP and encodes the change at every version,
which was about half of its samples at cut 17, and it scores every minute. It is 84 to 87% busy, since an office has room for one trip.

| gain, on the real weights (base loss 3.252) | tokens | gain |
|---|---|---|
| The release. After 127,000 tokens it was resumed on three one-core servers | 400,000 | 0.323 |
| Cut 17, batch 4, rate 3e-3, an early rule for the shared block | 180,000 | 0.301 |
| Cut 16, batch 3, the shared block damped by its rank | 250,000 | 0.344 |
| The same | 200,000 | 0.325 |

We had expected 180,000 tokens to be enough, from pooled training. After the 0.301 we guessed 230,000 by the release's slope, and that was wrong too, since the rule improved.

| Flower, on random weights: six offices of 4 cores, 150 s | tokens/s | an office's share of time computing |
|---|---|---|
| Gradients of one sequence a round, SOAP at the server | 282 | 35% |
| Of two | 389 | 49% |
| Two Adam steps a round, Nesterov at the server | 455 | 54% |

An office peaks at 5.8 GiB. A sequence takes it 3.7 to 3.9 s, so seven offices cannot pass 950 tokens a second.

We tuned it on SmolLM2-135M, at 512 tokens, seven offices and 100,000 tokens. Gains: local Adam with Nesterov 0.051 (0.058 at twice the rate, 0.057 with four steps a round),
plain averaging at twice the rate 0.061, and SOAP at the server 0.058 (0.059 undamped, 0.072 at twice the rate). These looked so low that we suspected the peer, but splitlap
at the same batch of 14 gained 0.056. One run failed because an office dialled before Flower's server listened, which is mended.
A run on phi-1_5's real weights made four rounds in five minutes on the crowded machine, and we stopped it. **So there is no time to quality for it, and no sign of a 2x lead:**
its throughput equals ours. With seven offices and one small server, offices hold most of the cores, and it uses them all.

## `skewed`

One 8-core machine for each run, with the packet shaper. Cells are gain and whole seconds.

| pythia-14m | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| The release, 600 s | 0.296, 660 | 0.300, 666 | 0.292, 662 |
| The first derived recipe, 100 s | 0.322, 151 (and 0.320, 155) | 0.320, 163 | 0.326, 154 |
| Quicker start, 60 s | 0.302, 101 | 0.287, 110 | 0.295, 100 |
| Smaller SOAP tiles, more damping, no head start: 60 s | 0.293, 112 | 0.288, 121 | 0.291, 105 |
| The same, 80 s | 0.301, 127 | 0.301, 128 | 0.300, 126 |

On new seeds (4 to 6), old and new ran alternately on a quiet machine, at 66eae33. The release gained 0.288, 0.283 and 0.289 from 400 s of training, in 452, 447 and 447 s.
We gave the new code 60 s, and it **fell short**: 0.261, 0.260 and 0.264, in 104, 94 and 94 s. We did not find why that is below the rows above. On another machine, after the fix to K,
80 s at the same seeds gained 0.315, 0.311 and 0.317, in 117, 115 and 113 s (seed 1: 0.311 in 113 s). So no alternating pair has confirmed the 5.2x.

Start-up is 25 to 50 s of these, against the release's 25. The slowest 1% of steps take 3.2 to 4.4 s in the last row, against 3.3 to 3.6.

| SmolLM2-135M | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| The release, 600 s | 0.238, 656 | 0.213, 676 | 0.214, 662 |
| Auto chose cut 22; 200 s | 0.137, 303 | 0.148, 287 | |
| Cut 1 by hand, batch 26; 150 s | | 0.171, 204 | |
| Auto, now charged for merges: cut 1, batch 10 to 12; 200 s | 0.185, 257 | 0.185, 254 | |
| The same, 200 s (third seed) | | | 0.182, 258 |
| The same, 400 s | 0.211, 457 | 0.220, 461 | 0.206, 470 |
| The release again, in that hour | 0.215, 660 | | 0.214, 669 |

The first choice of cut left out what merges cost on a slow link: the server was a third busy, and the run was worse than the release's. Two runs with cuts 1 and 8 at seed 1
were overwritten before we read them. At cut 1 the 4-core server is the limit, so only the recipe can help.

The docs compare with the release's runs of the slower hour, and with its only run at seed 2. Its first run at seed 1 had a host 1.7x as quick. SOAP costs about an eighth of the tokens here.

### In turn with the release

At d1bdc11, on new seeds, on one otherwise idle machine of 32 cores, with four runs at a time on 8 each. pythia's two versions took turns on the same machine.
SmolLM2's ran side by side, and swapped cores at each seed. It was a slow machine: the release made 177,000 to 201,000 SmolLM2 tokens, where others made 403,000 to 644,000.

| gain, whole seconds | seed 7 | seed 8 | seed 9 |
|---|---|---|---|
| pythia-14m: the release, 3.3 to 3.4M tokens | 0.298, 648 | 0.297, 649 | 0.294, 646 |
| 60 s | 0.255, 96 | 0.260, 92 | 0.263, 92 |
| 80 s, 437,000 to 471,000 tokens | 0.275, 114 | 0.276, 113 | 0.281, 112 |
| 90 s | 0.286, 123 | 0.284, 121 | 0.289, 126 |
| 80 s, on a quarter of the corpus | 0.288, 112 | 0.282, 111 | 0.283, 112 |
| The same with pseudonyms | out of time | 0.293, 644 | 0.289, 641 |
| SmolLM2-135M: the release | 0.175, 652 | 0.187, 657 | 0.183, 663 |
| 220 s, at cuts 1, 13 and 10 | 0.156, 275 | 0.174, 281 | 0.162, 285 |
| 320 s, at cuts 12 and 7 | out of time to score it | 0.194, 384 | 0.188, 381 |

**On that machine the 5x is missed.** 90 s gave 96.7% of the gain. By the slope it needs about 100 s, or 4.9x, which we did not run. The batches were 19 to 31, where
[the sweep](recipe.md#the-defaults-against-a-sweep) prefers 6. With pseudonyms, finding the names took 530 s. Those runs then made more tokens than their controls, so their gains do not show what pseudonyms cost.

We feared a regression, since 80 s had given 0.31 the day before. On a quicker machine, at the same seeds, 80 s gave 0.304, 0.308 and 0.309, from 668,000 to 792,000 tokens, in 118, 111 and 111 s.
That is 5.7x, but the release did not run there. Its gain has been 0.292 to 0.300 on every machine, since links are its limit. Ours is now bound by the processor.
That may also be why the earlier runs in turn fell short.

On so slow a server a deep cut does pay for SmolLM2, but the choice still varies from run to run.

### SmolLM2's ceiling

The server's four cores are 78% in passes and 11% in the step. Of the passes, drafts are a quarter, the refresh's forward pass a quarter, the backward pass 38% and the head 8%.
An office uses 7% of a core. Each row is 150 s at seed 1 on one machine, with the loss that the job reports, from 3.125.

| design | tokens | loss |
|---|---|---|
| **The defaults:** cut 1, batch 6, rate 2.4e-3 | 161,536 | 2.885 |
| A rate of 5.6e-3 | 174,848 | 2.884 |
| A batch of 12, which fills each lane's pass, at 8e-3 | 176,000 | 2.888 |
| A cut of 6, at 6e-3 | 140,160 | 2.892 |

The first two rows do the same work for a token, so the machine's speed varied by 8%. None is better than the defaults. A deeper cut moves the limit to the links, which carry the merges.
Two savings were rejected earlier: int8 [costs this model 3% of its gain](eight-bits.md), and drafts that skip layers [give the labels away](kept-graphs.md). A version here is shorter than a trip, so no graph can be kept.

## The other scenarios, as they were run beside these

- **`crowd`**, before the shared block was damped by its rank: 90.8% at 16 offices, 92.3% at 100 (91.6% when merged every second version), 77.3% frozen (79.9%), 95.4% random, and lockstep 87.5% at 100.
  After it: 96.0 and 94.5; 94.3, 93.8 and 94.1; frozen 74.8, 73.8 and 69.3; random 94.9. Lockstep: 98.2; 98.0, 96.7 and 94.9; 90.2; 96.0. 400 offices exhausted 32 GiB.
- **`late`**: a tenth 99.1, 98.3, 98.1; a third 98.4, 96.4, 97.8; the largest 99.1, 99.0, 99.1; groups 94.7, 94.1, 95.6. These and `faulty` at 32 offices ran before that change too.
  With a tenth asleep, quality took 2.78x, 2.52x and never came, until less was held back for a small absent office. Then it took 1.21x.
- **`uneven`** read 122% of pooled training, because that baseline still ran Adam at rank 16. It now takes the run's own recipe.
- **`links` and `delay`** first ran with job files that pinned Adam's rate of 5e-4. `links` then had 3.5x and kept 92.8%. `delay` kept 83.5%: auto took a cut of 22, and the two modes
  merged every 2 and every 18 versions. That is what a deep cut with rare merges costs. The files now leave the rate free, and `delay` pins the cut and the period.
  `delay` then gained 0.178 against lockstep's 0.177, but its median ages were only 8 and 7. `uneven` kept 96.0, 97.6 and 96.2%, and lockstep 97.2, 97.4 and 97.1%.
- **`links` still misses** at the derived rates: 189 s against 681, 94.6% of the gain, and 1.6% stale drops. It chose a batch of 77 and a window of 21, and lockstep a batch of 39.
  We suspected that the window was too large for servers of 2 cores. Servers of 8 showed something else: see below.

## K had no room

On servers of 8 cores `links` dropped 12.5 to 14.1% of its trips as stale, in three seeds, and the same with half the batch. Every drop was by the office's own counter. The recipe set K to the window less one,
which is the age of a result that comes back in order. But results overtake each other: with a window of 20 the commonest age was 17, and the oldest 32. The release's window of 6 under a K of 10 had hidden this.

| K over the window less one | stale drops | tokens/s |
|---|---|---|
| 1 | 14.1, 12.7, 12.5% | 23,800 (seed 1) |
| 1.4 | 1.1% | 24,700 |
| **1.5** | 0.5, 0.8, 0.9% | 28,000, 24,800, 20,500 |

Lockstep runs shared the machine with these, and scoring with the last two, so the speeds are rough. Seed 1 then reached lockstep's quality in 88 s against 626, with 1.3 times its tokens.
At equal tokens it keeps 94.0% of the gain. Part of that is the batch, which is twice lockstep's: at 39 the reported loss was 3.809 against 3.823 (lockstep's is 3.802), and the run took 96 s against 78.
**Unless it says so, every other figure on this page is from before this fix.** `wide`, with windows of 12 to 15, may have lost trips in the same way. We did not look.

## `links` at lockstep's batch

Both modes now take a batch of 39, and merge every version. One 8-core machine, with 3 cores for each server. The three lockstep runs shared it, at a load under 5, and each overlapped run had it alone.

| seed | seconds to quality, overlapped | lockstep | gain kept | stale drops |
|---|---|---|---|---|
| 1 | 128 | 983 | 100.0% | 0.5% |
| 2 | 105 | 1,098 | 99.9% | 0.2% |
| 3 | 132, in a second run of twice the tokens | 1,263 | 98.9% | 0.2% |

Lockstep is much slower than its earlier 626 s, probably since a merge costs it a round trip and it now makes one in every version. Against that time the lead would be 5.1x.

## `delay` and `uneven`, with the final recipe

`delay`'s ages were too low because its server could not keep up, so its links are now 0.12 Mbit/s. Seeds 1 to 3 gained 0.187, 0.188 and 0.189, against lockstep's 0.188, 0.187 and 0.189. Median ages were 13 at the offices, and 13, 11 and 13 at the server.
The other corrections, and the arms with frozen servers, were not run again. `uneven` kept 97.8, 98.2 and 97.8% with one core for each server, and lockstep, with no shaper, 97.0, 98.7 and 98.1%.

No GPU could be had in three tries. Not run at that point: `wide` at 400 offices, `quillmark`, `skewed` with pseudonyms, and a server's death at peak load.
