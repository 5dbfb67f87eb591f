# A large batch doubled a short job's rate, and it diverged

**Found by** [a run at full size](../the-job-at-its-limits.md#a-rounds-step-at-the-main-jobs-size), of 28 versions with rank 128, a batch of 128 and a lag of 3, all set by hand.

**How it showed.** It derived a rate of 3e-3. After four steps its held-out loss was 3.91, from 3.17, and it ended as diverged.

**Cause.** The rate grew with the fourth root of the batch, which [was scored](../long-jobs.md) on small models, and mostly in long jobs. A derived batch is large only in a long job, whose rate falls by more than that. A batch that is set got up to twice what its rank bears.
A large batch has less noise, but the first steps overshoot on the gradient itself, and more so in a larger model.

Held-out losses from `learning_rule.py` at rank 128, with the decay of 28 versions and a mean lag of 0.86. One seed each, with 2,048 tokens a version, or 4,096 at width 512.

| model | before | at 3e-3 | at 1.5e-3 |
|---|---|---|---|
| Random, 6 layers of 512: after 8 steps | 3.01 | 2.59 | 2.66 |
| Random, 4 layers of 2,048: after 4 | 3.03 | 2.77 | 2.67 |
| **phi-1_5:** after each step | 3.19 | 3.05 **4.06** 3.44 3.38 3.45 | 3.07 3.04 3.08 3.06 2.99 |
| phi-1_5, with 8,192 tokens a version | 3.19 | | 3.06 3.13 3.08 3.02 2.95 |
| Random, 24 layers of 2,048: likewise | 2.99 | 3.02 3.04 3.64 **4.79** | 2.91 2.96 3.23 3.43 |

So no narrow model shows it. The last row also rises at 1.5e-3 with no lag (2.96 3.24 3.61 3.56). Random weights of that depth bear less than real ones, and a timing run on them still needs a rate of its own. phi-1_5 was not run at the real batch of 65,536 tokens.

**Fix.** The batch only makes up for the job's length, and never raises the rate above a short job's.

**Test.** `test_a_large_batch_raises_only_the_rate_of_a_long_job`.

**Cost.** None with a derived batch. On pythia-70m, the 1.41 times that a set batch of 16,384 tokens no longer gets had been worth 2% of the gain.
