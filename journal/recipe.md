# The recipe: SOAP, a decaying rate, and keys that are derived together

## The problem

The release trained with Adam at a constant 5e-4, rank 16, and a batch of one for each office. Whether links or
servers are the limit, learning more from a token shortens the job.

Figures are gains in nats from `benchmarks/studies/learning_rule.py`, set up as in `shared-block-rule.md`. Each is one
seed, and the constants were tuned on them. Some rows predate later changes, so compare within a row.

| model, tokens | Adam as released, pooled | this recipe |
|---|---|---|
| pythia-14m, 0.5M | 0.205 | 0.273 at rank 64, 0.265 at 32, pooled |
| pythia-14m, 16,000; 66,000; 131,000 | 0.050; 0.113; 0.151 | 0.074; 0.130; 0.179, split and late |
| pythia-70m, 262,000 | 0.154 | 0.186, split and late |
| phi-1_5, 41,000 | 0.379 | 0.415, with 12 client layers, late |
| pythia-14m, 2M, with the codec | 0.266 | 0.361, split and late |
| the same, stopped at a quarter; at half | 0.204; 0.235 | 0.246; 0.301 |

So a job that is stopped while its rate is high still beats the release at the same tokens. We kept no mean of the weights for that case.

## Damping the server block

Plain SOAP is best near 1.4e-3 on pythia-14m (0.259). With the shared block's damping it gains more, and the rate
matters less, which a default needs: 0.265 at 3e-3, and 0.263 at 6e-3.

| damping constant | 50 | 100 | 200 | 800 |
|---|---|---|---|---|
| pythia-14m, 3e-3 | 0.266 | 0.266 | 0.263 | |
| SmolLM2-135M, 4e-3 | 0.123 | | 0.162 | 0.162 |

It is 150. Then a job of 17,000 tokens on a random model gained 0.02, where Adam gains over 1.5. It had 17 versions, ten of
them warm-up, and its steady gradient was damped as if it were curvature. At least 128 versions, a warm-up of 3, and taking the
mean out of the variance brought it to 0.38. That is still far below Adam at the same set rate: far from the optimum, SOAP wants
ten times the rate (2.6 at 2e-2, against Adam's 2.4 at 2e-3). Pretrained models did not show this.

## Damping at a large batch

A billion tokens get a batch of about 126,000, and no run on a pretrained model had come near that. Damping grew with the batch, on the reading that a gradient's variance is one token's noise over the batch.
[A thousand offices](scale.md#the-guards-of-02) on random weights showed that this can fail. We guessed that only random weights were at fault, and were wrong.

These are gains in `benchmarks/studies/learning_rule.py`, at a batch of 65,536 tokens, rank 64, a rate of 2.1e-3 and one client layer, 2 to 6 versions late. One seed each.

| damping of the server block | pythia-14m, 60 versions | pythia-70m, 24 versions |
|---|---|---|
| Growing with the batch | 0.199 | 0.128 |
| **As for 16,384 tokens** | 0.242 | 0.153 |
| The same, and a quarter of the shared block's too | 0.245 | |
| A sixteenth of both | 0.269 | |
| Adam at 2e-3; the release's Adam and rank | 0.233; 0.159 | |
| For scale: the same tokens in batches of 8,192, at 1.4e-3 | 0.316 | |

So the default had lost to a tuned Adam. The cap is 16,384 and not 4,096, though that gained more, since too little damping diverges and these jobs are short. It also leaves smaller batches exactly as they were.
The shared block keeps its damping, which stands for lateness. **No long job has been run at such a batch:** the corpus has only 60 versions of it. Long jobs have a rate under 1.1e-3, where plain SOAP was stable on pythia-14m.
The benchmarks were not run again after this change. It can alter what is learnt only in those with a larger batch, such as `fleet`. `crowd` has 2,816 tokens a version at 400 offices.

## Tiny batches

The first defaults left a job of 16,000 tokens on pythia-14m worse than its base: -0.24 at one trip a version, and -0.06 at two. We had
tuned only on batches of 1,024 tokens and more. Such gradients are also clipped fivefold, which shrank the variances that the damping goes by.

| tokens a version | 3e-3 | 1.5e-3 | 7e-4 | 3.5e-4 |
|---|---|---|---|---|
| 128 | -0.242 | -0.039 | 0.059 | 0.091 |
| 256 | -0.058 | 0.036 | 0.083 | 0.093 |
| 512 | 0.107 | 0.133 | 0.145 | 0.142 |

The rate now falls below 1,024 tokens a version, and damping grows with a gradient's norm past 2. Those rows get 0.074, 0.067 and 0.130: better than
the release, and short of their best. Growing it from a norm of 1 (commit "Keep damping whole under clipping") cost an ordinary late job 1.6%.

## Tiles, time and state

| tile, at rank 16 on phi-1_5 (41,000 tokens) | 16 × 32 | 16 × 64 | 16 × 128 |
|---|---|---|---|
| gain | 0.416 | 0.414 | 0.413 |
| processor ms a layer and step, server block | 22 | 29 | |
| the same, shared block | 12 | 26 | |
| checkpoint over the weights, server block | 1.6 | 2.1 | |
| memory over the weights, server block | 8 | 11.5 | |

So a tile is twice the rank long, and at most 128. At rank 64 a layer takes 139 ms, shared out over the servers and up to eight
threads of each. Adam's checkpoint is 2 times the weights.

Moments are kept in the bases' coordinates, so a checkpoint can drop the Gram matrices, whose diagonals are sums of the
variances. It holds bases in 8 bits and moments in 16, and the next step differs by under a tenth. With `codec = "fp32"` it is exact.
That also dropped the mean, which was a mistake: see [resuming.md](resuming.md).

**Exact eigenvectors lost** (up to the commit "Turn SOAP's bases by orthogonal iteration"). They jump where two eigenvalues nearly meet, so
real servers differed from one process by 2e-5 mostly, and at times by 2e-3. Turning before the first step was worse, 1 to 4%, since
Adam then normalised rounding noise. One QR round every 5 steps, after the step, differs by 1e-6 and gains the same.

No help on pythia-14m: momentum of 0.3 or 0.8 (0.258, 0.256, against 0.259), a decay of 0.95, a longer A, or A from the inputs' principal axes.

## The derived keys

| key | evidence |
|---|---|
| Batch: 4 √tokens | pythia-14m, 0.5M tokens: 0.265 at 16 and 32 trips, 0.258 at 64, 0.234 at 128. |
| Rank by tokens over width | pythia-14m: 0.237, 0.259 and 0.264 at ranks 16, 32 and 64 on 0.5M tokens; 0.324 and 0.361 at 32 and 64 on 2M. phi-1_5, 41,000 tokens: 0.414 and 0.423 at 16 and 64, for a fifth more time. |
| Rate: 3e-3, less above rank 32 or 128 versions | phi-1_5: 0.416, 0.420 and 0.408 at 2, 3 and 4e-3. SmolLM2-135M: 0.156 and 0.159 at 2 and 3e-3. pythia-14m at rank 64 and 2M tokens: 0.350, 0.361 and 0.368 at 1.2, 2.1 and 3.5e-3, so the default is 2% short there. Over 2,048 versions it had 0.423 at the derived 8.4e-4, and 0.422 at 2.1e-3. pythia-70m: 0.192 and 0.185 at 1.5 and 3e-3. |
| Bits | phi-1_5: 0.423 at 3 + 2, and 0.411 at 3 + 1. SmolLM2-135M: 0.159 at 4 + 4, and 0.153 at 3 + 2. pythia-14m: 0.361 at 4 + 4, and 0.349 at 3 + 3. |
| Merge period | pythia-14m with three client layers, 4 to 8 versions late: 0.270 every 3 versions, and 0.265 every 9. |

**Overlap first took up to twice that batch,** so that a version would last a second. The `links` guard then kept 94% of lockstep's gain: on 1.5M tokens the study gains
0.328 at a batch of 77, 0.346 at 39 and 0.353 at 28, with the shared block 4 to 12 versions late, against 0.350 at 39 and never late. A version of so small a model takes a tenth of a
second to close. The batch now grows only until the servers' step, reckoned from the block's size, takes no more time than its passes.

**The rank first rose to 64 at 3,000 tokens for each unit of width.** That was a cliff. When an office with a third of the text came late, the job was sized without it, got
rank 32, and kept 92.6% of the gain with all present. At rank 64 it kept 96.7%. The step is now at 1,500, near where the two ranks gain the same, so that a wrong count of tokens costs little.
Only pythia-14m was swept, with one client layer:

| tokens, and those over the width | 66,000; 512 | 131,000; 1,024 | 262,000; 2,048 |
|---|---|---|---|
| rank 32 | 0.125 | 0.177 | 0.222 |
| rank 64 | 0.119 | 0.174 | 0.234 |

Our first choice for wide models was 2 + 2 bits. But tensor 1's error is a bias, of 12 to 16% of phi-1_5's gradient at 2 bits, so it has 3 there and 4 in narrower models.

The first window counted two round trips a trip, and left the largest office's link at five trips a second of eight. With packet loss a
wide trip takes about six, so K now grows with the window.

Jobs with a deadline got about half of the versions that we planned, since links and servers never run at their bound. The plan now counts on 60% of it.

## The defaults against a sweep

The target is a time within 10% of the best. These are gains in the study, one seed each, with one key moved at a time and no codec.

| | default | and 10% more tokens | rate halved, doubled | batch halved, doubled | rank halved, doubled |
|---|---|---|---|---|---|
| pythia-14m, 524,000 tokens, 32 offices: 1.5e-3, batch 12, rank 64 | 0.283 | 0.289 | 0.266, **0.293** | **0.294**, 0.258 | 0.244, **0.304** |
| SmolLM2-135M, 154,000 tokens, 4 offices: 3e-3, batch 8, rank 16, which are near its defaults | 0.132 | | doubled, **0.140** | **0.139**, 0.120 | |

**So it is missed on pythia-14m:** twice the rate is worth about 16% more tokens, at no cost in time. A smaller batch and a higher rank do cost time. We left the rate, because every figure
on what is learnt rests on it, and because the study misled us on SmolLM2.

There, four times the damping gave 0.140 at 6e-3 and 0.137 at 1.2e-2. Its weights are six times as large as phi-1_5's or a Pythia's, so we let the rate grow with their root (6ba646c).
Whole jobs [showed no gain](main-job.md#smollm2s-ceiling), and it went out again. The study leaves out the offices' own steps and most of the head, and here the codec. We did not find which of them matters.

## Not measured

Chats. The sweeps on phi-1_5 were all of 41,000 tokens. The rate for thousands of versions on a wide model is an extrapolation.
