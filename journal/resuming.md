# Each regrouping cost a job some of its learning

**The problem.** A job of 172 versions (the built-in model, SOAP, own cuts, A learnt, six offices) ended "complete" with 92 to 95% of its gain after eight planned stops, and 94 to 96% after ten kills.
No micro-batch was lost or doubled. Every generation starts from a checkpoint, so the suspects were what that leaves out, and the merge that its cut forces.

## The cause

SOAP's packed state had no mean and no Gram matrices. Its one test used gradients with no mean, and looked one step ahead.
The damping takes a direction's variance, less its mean's square, for its curvature. After a load the mean began at zero under the old count of steps, so it took as long again to return.
Meanwhile each steady direction was damped like a steep one.

Each loss was made by itself in `benchmarks/studies/learning_rule.py`, with one seed. The built-in job had 8 reloads in 172 versions, and pythia-14m (court opinions, rank 16) had 21 in 128.

| at each reload | built-in, nats gained | pythia-14m |
|---|---|---|
| Nothing is lost | 2.928 | 0.1123 |
| The mean is lost | **2.796** | **0.1109** |
| The Gram matrices become diagonal | 2.933 | 0.1135 |
| Moments in 16 bits, and bases in 8 | 2.931 | 0.1132 |
| All three, as before | 2.817 | 0.1114 |

So the Gram matrices were a wrong guess: to lose them changes the path, but did no harm here. They are kept all the same, so that the rule has no exception that two small studies must vouch for.

## The choice

| bytes of state for a weight of the server block, under LoRA | |
|---|---|
| Before | 6.5 |
| Exact, as with `codec = "fp32"` (a count) | 32 |
| The mean and half of each Gram matrix added in 16 bits (a count) | 11.1 |
| **Everything, in 8 bits and in the units of its variance** | 7.8 to 7.9 |
| Adam | 8 |

A step divides the momentum by the variance's root, so that ratio is what needs precision. It gets 8 bits, as does the mean's, and a Gram matrix becomes its correlations.
Release 0.2.0's state opens as it did, so such a job loses its mean one last time.

One layer of phi-1_5's shape was timed on one core of a busy machine (the least of five), and multiplied by 23. The servers share that work.

| server block | rank 16, before | now | rank 64, before | now |
|---|---|---|---|---|
| Weights and state, MB | 143 | 162 | 570 | 640 |
| Packing, processor seconds | 0.12 | 0.37 | 0.30 | 1.5 |
| Loading | 0.35 | 0.46 | 2.9 | 3.8 |

One step at rank 64 takes 3.2 processor seconds.

## The result

| real processes, from a held-out loss of 6.476 | final loss | share of the gain |
|---|---|---|
| No faults | 3.642, 3.636, 3.646, 3.638 | 100% |
| Eight planned stops, before | 3.858, 3.859, 3.782 | 92%, 92%, 95% |
| With the exact state | 3.661 | 99.3% |
| Now | 3.659, 3.648 | 99.3%, 99.7% |
| Ten kills with rollbacks, before | 3.760, 3.802 | 96%, 94% |
| Now | 3.646, 3.658 | 99.8%, 99.4% |

`tests/server/test_resuming.py` stops each optimizer eight times in 60 steps, on tiers of one to five. No fixed small tolerance can hold there, since SOAP's bases amplify any rounding.
Gradients in bf16, which any large tier exchanges, change its whole move by 6 to 17%. The stops change it by 2 to 23%, and did by 23 to 88%.

**What is left** seems to be the forced merge. It drops nothing: too small a sum waits, and joins the next. But that gave 23 steps of the shared block and not 25, and a merge twice as large steps only √2 times as far
along a steady gradient. In one process, a merge every 7 or 8 versions and not 6 costs this job 0.8 or 1.7%. Late contributions and timed checkpoints move merges in the same way, so it was left.
