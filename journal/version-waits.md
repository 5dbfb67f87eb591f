# No lane waits for a version

At the real size, servers gave 56% of what they could, and 96% of trips had age 0. An exact gradient must be computed between two steps. With 32 lanes and a batch of 32, each lane ran one forward pass,
waited for its office, ran one backward pass, and then waited for the slowest of the others and for the exchange.

Speeds marked [S] are single runs of `benchmarks/studies/version_waits.py`: the real rules on a virtual clock, with 400 offices, 16 servers of two lanes, 1.42 s a trip and a step of 0.6 s.
They are shares of what servers would make from kept graphs alone. "Unequal" servers differ by 30% either way. The old rule gets 60% there.

## The exact way gains next to nothing

A version closes early, and what is late is refreshed. Both rules are kept in that study, as `quorum` and `deadline`.

| [S] | batch 32 | 32, unequal | batch 128 | 128, unequal |
|---|---|---|---|---|
| Wait for every slot | 60% | 49% | 81% | 76% |
| Close at seven eighths of the batch | 57% | 53% (15 servers) | 82% | |
| At three quarters | 49% | 49% (15 servers) | 74% | |
| Close after 4.5 s; 13.2 s | 57% | 48% | 83% | 80% |
| After 4 s; 12 s | 43% | 41% | 82% | 81% |
| **A lag of up to 2** | **100%** | **97%** | | **100%** |

Lanes did get busier, up to 97%, but with forward passes that ran twice. So a lane's busy share is the wrong measure. Neither rule is in the product. A `max_lag` of 0 is the old rule, and so is K = 0, which can use neither way.

## The stale way

**The first design let the batch grow** (d063933). Forward passes needed no slot, and a version waited for graphs that it would make too old. That gave 99% at a lag of 1, but at a mean batch of 56 for 32.
With quicker servers it was 111. In `pythia-14m`'s study below, 1.5 times the batch at the same rate lost 3% of the gain, so that is no free speed.

Now a trip takes its slot before its forward pass, as it did, and the slot is good for `max_lag` more versions. Later versions make up for one that grew. A first count of that excess missed gradients that joined while the `Close` was on its way, which left a batch of 6 at 6.4.

| [S], with the mean lag | `max_lag` 0 | 1 | 2 | 6 |
|---|---|---|---|---|
| Batch 32 | 60% | 67% (1.0) | 100% (1.7) | |
| Batch 32, 15 unequal servers | 48% | | 100% (1.6) | 100% (1.6) |
| Four lanes at 0.6 s a trip, batch 32 | 28% | 32% (1.0) | 63% (1.9) | 99% (3.4) |
| The same, batch 128 | 60% | 99% (0.8) | 99% (0.9) | 99% (0.9) |
| The same with a step of 2 s | | | 99% (1.1) | |
| Eight lanes at 0.3 s, batch 128 | 30% | | 87% (1.3) | |
| 64 servers at skew 0.3, batch 128 | 58% | | 100% (1.7) | |

With eight lanes, 4 GiB held too few graphs, and 31% of trips were refreshed. 8 GiB gave 100%, at a `max_lag` of 4. These slices are too short for the data plan to bind.

`benchmarks/paced_tier.py` has real nodes and shaped links, 48 offices, servers that differ by 20% either way, and sleeps in place of phi-1_5's passes and exchange. These are single runs of 60 s, and each passed its audit.

| trips a second | `max_lag` 0 | with a lag |
|---|---|---|
| 16 servers, batch 32 | 4.3 (36%), on cores that tests shared | 11.3 (97%), mean 1.7 of 3 |
| 15 servers, batch 32 | | 10.8 (99%), 1.5 of 2 |
| 16 servers, batch 128 | 9.8 (83%) | 11.8 (101%), 0.4 of 2 |

## What a lag costs

These ran in one process, from a script that was not kept: the product's layers and SOAP, no codec, a head of the 4,096 commonest tokens, and one seed. pythia-14m had 512 versions of 2,048 tokens, and phi-1_5 128 of 384.

| % of the exact gain, by rate | lags 0-1 | 1 | 1-3 | 1-3, predicted | 3-6 | 3-6, predicted | 7-9 |
|---|---|---|---|---|---|---|---|
| pythia-14m, 3.9e-4 | | | 99.6 | 99.7 | 97.9 | 98.5 | 92.5 |
| 7.8e-4 | 99.9 | | 98.7 | 99.1 | 94.6 | 95.7 | |
| 1.3e-3 | | | 97.7 | 98.2 | 87.4 | 89.7 | |
| 2.6e-3 | 99.5 | 98.4 | 94.8 | | | | |
| phi-1_5, 1.4e-3 | | 98.5, predicted | | 95.1 | | | |

The loss follows the rate times the lag. Adding the last step once more wins back about a fifth of it, for one addition a version.

## The choice for each job

`max_lag` is 0.0025 over the rate. In larger batches phi-1_5 bears that [only with shorter steps](recipe-on-phi.md). At that product pythia-14m loses about 2 points and phi-1_5 about 4, and a point is worth 6% of the tokens. A job pays that much only where it needs the whole lag, and there it ran 1.7 times as fast or more with a lag of 2.
The doubtful case is a `max_lag` of 1 with no more trips in a batch than lanes: 12 to 14% more speed for about 9% more tokens. An earlier trial of phi-1_5 lost a third of its gain to a lag of 1 at 3e-3, over 24 versions, so short jobs stay exact.

The leader at first allowed a lag only while the servers seemed to limit the job, [which failed](merges-beside-steps.md). Small models get none, since they keep no graphs and fill their waits with forward passes. Whether it would pay for them on many servers was not measured.
