# The long job's recipe and its deep cuts on phi-1_5

## The problem

The main job derives a rate of 1.2e-3, a batch of 65,536 tokens, a `max_lag` of 2 and less damping than release 0.2. Each had been scored alone, and mostly on pythia-14m.
No run showed what they do together on phi-1_5, or what deep, uneven cuts learn there with contributions as late as at the real size.

## Method

A core runs 100 tokens of phi-1_5 a second, so one real version takes eleven minutes. We kept the rate, the lags and the lateness, and cut the batch to 4,096 tokens: the smallest with all of SOAP's real constants.
The warm-up was not scaled, and the decay spans the run. A's steps at the offices come every 6 versions, where the real job has 26. `plan`'s model gave the lags (a mean of 0.8) and the lateness (2 to 4 versions).

```
python -m benchmarks.studies.learning_rule CORPUS model.name=microsoft/phi-1_5 model.lora_rank=16 train.optimizer=soap \
  train.schedule=linear train.sequence_length=128 train.batch=32 train.learning_rate=1.2e-3 \
  --trips 1536 --offices 400 --held-out 16384 --late 1 3 --lags 1 0 1 1 2 1 0
```

A deep arm adds `model.client_layers=23 model.learns_a=true --late 2 4 --a-every 6 --cuts 4 7 9 11 13 15 17 18 20 21`. Each figure is **one seed**, on court opinions, with int8 layers, no codec and a head of 8,192 rows.
Gains are in nats on unseen documents. Training losses are on the same rows in every arm. Arms with no gain were stopped once they had shown their swing.

## Before the mend (e68dd70's optimizer)

| 48 versions | training loss, versions 9-12 | 17-20 | gain |
|---|---|---|---|
| Release 0.2's rate of 3.8e-4, exact | 3.329 | 3.187 | 0.377 |
| 1.2e-3, exact | 3.194 | 3.093 | 0.480 |
| A mean lag of 0.86 | 3.248 | 3.113 | 0.472 |
| The same with cuts of 4 to 19 layers | 3.288 | 3.149 | 0.460 |
| The same with 4 to 23 | 3.321 | 3.176 | 0.453 |
| **Every pass at a lag of 2** | **3.763** | 3.338 | |
| That, with a warm-up of 16 and the mean left in the damping | 3.392 | 3.334 | |
| That lag at half of the servers' rate | 3.370 | 3.217 | |
| That lag with 4 to 19 layers | 3.376 | | |
| 4 to 23 layers with half of B's step | 3.348 | | |

The higher rate does no harm. But the derived `max_lag` allowed a loss above the base model's, and quick tiers come near it: 16 servers of 32 cores have a mean of 1.5 in `plan`.

## Three wrong guesses

- **That a warm-up would cure it.** The swing came later and lasted.
- **That a `max_lag` of 1 was safe.** We committed that. We had argued that a larger batch cannot swing further, since damping grows with the swing. The table below says otherwise.
  It also cost deep cuts 39% of their pace, since every version then waited for the largest offices' long trips.
- **That damping was the lever.** The rate is the stronger one.

| 16,384 tokens a version, every lag 1 | version 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|
| 1.2e-3 | 3.344 | 3.549 | 3.520 | 3.578 | 3.342 | 3.233 |
| Four times the damping, with the mean left in | 3.300 | 3.404 | 3.464 | 3.493 | 3.308 | 3.220 |
| Half of the rate, with the mean left in | 3.316 | 3.348 | 3.326 | 3.316 | 3.281 | 3.225 |
| 1.2e-3 with 4 to 23 layers, and every lag 2 | 3.411 | 3.429 | 3.401 | 3.349 | 3.343 | 3.259 |

SOAP takes a gradient's mean out of its damping, since a fresh one that keeps its sign shows no curvature. A lagging one keeps its sign while it overshoots.
On pythia-14m at 6e-3 and a lag of 2, the worst four versions had a loss of 4.04. Each by itself, leaving the mean in gave 3.96, a warm-up of 16 3.98, a momentum of 0.3 4.05, and seven times the damping 4.38.
There that lag kept 90% of the exact gain at 4,096 tokens a version, and 70% at 65,536.

## The mend

What overshoots is the mean lag, and what costs time is a bound on the longest. So `max_lag` is as it was, or up to twice that at a deep cut, and each step answers its own gradients' mean lag:

1. The rate times that lag is at most 0.00125, and less by the fourth root of a batch above 4,096 tokens. The main job's servers so step at about 7.8e-4.
2. Damping follows the batch up to 4,096 × (1 + lag)² tokens, and keeps the mean in.
3. The warm-up has 8 more steps for each of `max_lag`.

| phi-1_5, 48 versions of 4,096 tokens | gain before | after |
|---|---|---|
| A mean lag of 0.86 | 0.472 | 0.458 |
| Every pass at a lag of 2 | above the base model in mid-run | 0.393, and never above it |
| A mean lag of 0.86, and uneven cuts up to 19 layers (before) or 20 | 0.460 | 0.455 |

So the worst case now beats release 0.2's 0.377. The usual one pays three points in so short a run, where the warm-up takes 19 of its 48 versions. Its price in a long job was not measured.

## Deep cuts in a longer job

A run of 48 versions charges a cut for its first late steps, and for having only eight of A's.

| five of six layers, and one to four at the largest offices | one layer | deep | kept |
|---|---|---|---|
| pythia-70m, 48 versions of 65,536 tokens, 8 steps of A | 0.1351 | 0.1261 | 93% |
| pythia-14m at rank 4, 1,920 versions of 2,048 tokens, A at every 26th | 0.2031 | 0.2039 | 100% |

Both ran before the mend. The second has the main job's 70 or 80 tokens for each weight of its adapter. In the first, a sixteenth of the shared block's damping did worse (3.210 against 3.186 in versions 9 to 12).

So where A learns, the cut rule charges 25% more tokens for all the layers: phi-1_5's four points. Without A it keeps 50%.

## At the real job's own cuts and lateness

The [first run in which deep cuts kept their lanes busy](real-size.md) had cuts of 2 to 23 layers, a mean lag of 1.16, a merge for every 2.2 versions, and contributions 2.5 merges late. That is later than the arms above.
So we ran the deep arm again with those 400 cuts and `train.merge_every=2 --late 4 7 --lags 1 1 2 1 0 1 2 1 1`, at df909bf7. Each is one seed.

| | versions | gain |
|---|---|---|
| One layer | 48 | 0.457 |
| Deep cuts | 48 | 0.427 |
| One layer, in the same time at half of the pace | 24 | 0.346 |

Deep cuts keep 93.4% at equal tokens, where the arm above had kept 99%. Between the two rows of one layer, by the logarithm of the tokens, that costs 1.2x the tokens. At 6% for each point it costs 1.4x.
They had twice the pace, so they win in time to quality by either count, and are the default for such jobs again. The first seven of these versions see no merge, which a job of 15,000 would not notice.

## The leak

`merge_leak.py` ran on phi-1_5 with two layers, the long job's rule, and 22 merges of 3,072 tokens: the fewest that the rule allows at this length. Of 4,256 rare tokens, its best attack on B put 1.0% in the top hundredth, and 0.8% of the control's.
Luck is about 0.15. A's steps were not attacked, since one takes 400,000 tokens even at that cut.

## Not settled

- Nothing here ran phi-1_5 at the real batch, or for more than 200,000 tokens. The fourth root is a guess between two batches, and the whole mend was scored on phi-1_5 only at 4,096.
- A's real steps are twice as long as these, and a quarter as frequent.
- Chats, assistants and lockstep were not scored at a deep cut, so they keep one layer unless they ask.
