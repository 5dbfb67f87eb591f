# The 2.5% that `crowd` seemed to lose

At 100 offices and one seed, c8301f4 had gained 0.2994 and 78056ff 0.2931, as means of three runs.

**Cause.** The runner read its 26 test documents with an office's reader, which holds some out and orders the rest. That rule changed between the commits.
One and the same adapter gains 0.2993 by the runner of c8301f4, and 0.2934 by that of 85adabe, which has the code of 78056ff. That is the whole gap, so there was nothing to bisect.

**Fix.** The runner cuts the test text into rows itself, and `crowd` has 128,000 test tokens in place of 16,000.

That does not bring the old share back. On the larger test the unchanged rule keeps 94.7% of the pooled gain. We did not train at c8301f4 and score that on the larger test.

## Looking for the rest

Gains from `learning_rule.py` with `crowd`'s recipe, 5 to 9 versions late, 65,536 test tokens, one seed. Pooled training gains 0.2836, or 0.2831 at 1.4 times the rate.

| change, each by itself | gain |
|---|---|
| None; with coded tensors | 0.2655; 0.2648 |
| 2.5 times the damping; half the step | 0.2651; 0.2685 |
| The servers at 1.4 times the rate | 0.2670 |
| No levelling, which shows words | 0.2715 |
| The four steepest of 64 directions levelled apart | 0.2699 |
| One, at a quarter of its step; eight, at half | 0.2699; 0.2712 |
| Four at 0.15, with a step 1.3 times as long; at 0.4 and 1.6 | 0.2714; 0.2708 |
| Four at 0.3: with 1.3 times the step and twice the damping; with 3 and 1.7; never late | 0.2679; 0.2691; 0.2731 |
| Four at a quarter, and the servers at 1.4 | 0.2724 |

[Levelling undoes the damping](../shared-block-rule.md#levelling-undoes-the-damping), and nearly all of that harm is in a few directions. We chose four, at a quarter.

| `crowd`, 100 offices on 6 cores, seeds 1 to 3; pooled 0.3342, 0.3370, 0.3339 | gain | of the pooled |
|---|---|---|
| Before (62111e8) | 0.3177, 0.3174, 0.3165 | 94.7% |
| Levelled apart (b9aba76) | 0.3206, 0.3206, 0.3199 | 95.6% |

The second derived 4 bits for tensor 2 at seed 1, and the first 2, so the rows differ in that too.
With the servers at 1.4 times the rate they gained 0.3193, 0.3101, 0.3190 and 0.3211, 0.3176, 0.3196. But those had 4 cores, and contributions twice as late, so they settle nothing.

**The first merges then showed more.** Their steepest directions are those of that very text. `merge_leak.py` gave these mean percentiles, and shares in the top hundredth, with the control's in brackets:

| | the first merge | from the ninth |
|---|---|---|
| Rank 64 | 0.529 (0.498), 1.5% (1.2) | 0.509 (0.498), 1.2% (1.1) |
| Rank 16 | 0.524 (0.492), 0.9% (1.0) | 0.512 (0.502), 1.5% (1.3) |

From the ninth that is the trace of 0.01 that there always was. So the first eight merges are levelled whole, as before. The study then gains 0.2718. At c82a2f0, on 8 busy cores, `crowd` gained 0.3191, 0.3179 and 0.3187, with contributions 4.7 to 5.7 versions late.
That is 95.1% of the pooled gain. Only seed 1's pooled run was repeated, and it gave 0.3339.

**The target of 97% is missed.** Even with no lateness the study keeps only 96.3%, so the rest is likely the price of a fixed A and of evening.
