# Error that does not average out

## The problem

The codec's error has mean zero, so we took it to be harmless noise. That holds for tensors 3 and 4, in which a gradient is linear,
and a refresh cancels tensor 2's. But tensor 1 goes through all the server's layers. With SmolLM2-360M cut at 5, half of the gradient
was error that stayed after averaging over 24 seeds of the codec. A cut of 1 had hidden it, and `auto` now picks deep cuts.

Below, **bias** is the error of the mean gradient, less the noise still left in that mean, as a share of the exact gradient's length.
Each figure is from one micro-batch of 128 tokens of court opinions, at the starting weights.

## Massive activations

From some layer on, a few tokens are far longer than the median: 200 times in SmolLM2-360M, 150 in SmolLM2-135M, 35 in phi-1_5 and 20 in pythia-160m.
Every token attends to them, and the top layers cancel most of their length, which lays bare an error of a tenth of it.

We guessed that it was the first token. It can also be the second, one further on, and each end of a document. So there may be any number of them.

| bias at the server, %, 4 to 8 seeds | added bytes at 128 x 960 | 360M, cut 5 | 360M, cut 31 | that at 3 bits | cut 31, seven long rows | that at 3 bits |
|---|---|---|---|---|---|---|
| As it was | | 75 | 86 (cut 30) | | | |
| The first row unrounded | 1,920 | 50 | 53 (cut 30) | | | |
| The 64 largest numbers sent apart | 384 | 0 to 4 | 0 to 6 (cut 30) | | | |
| The four longest rows in 8 bits | 3,840 | 0 to 2 | 2 | 0 | 52 | 44 |
| Two shared directions taken off | 2,176 | 0 | 8 | 40 | 18 | 25 |
| Four | 4,352 | | 9 | 40 | 11 | 31 |
| **One, and the four worst rows coded again in 4 bits** | 3,040 | | 0 | 3 | 1 | 2 |

A fixed number of rows fails when there are more. The long rows are nearly parallel, so one direction serves any number of them. We expected more
directions to finish the job, but near the top what is left of those rows is of ordinary length and still needs more than ordinary precision.
Sending single numbers apart was cheapest, but left up to three times the noise of whole rows, and has a fixed count too. These were sketches around the quantiser, and only the last was built.

It adds 3.2% to a trip's upload for pythia-14m at 128 tokens, and 1.6% for phi-1_5 at 512. An office spends 0.75 ms more on a trip of the built-in model, which is
a fifth of its work there. A server's time is unchanged. We did not measure a change in gain.

## The result

`benchmarks/studies/codec_bias.py`, on documents that the design had not seen. The worst bias over the cuts, in %, of the server's gradient and of the office's:

| bits of tensor 1 | cuts | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| phi-1_5 | 1, 6, 12, 18 | 16, 19 | **6, 9** | | | |
| SmolLM2-360M | all | | 5, 8 | **3, 4** | | |
| SmolLM2-135M | all | | 10, 22 | **5, 8** | | |
| distilgpt2 | all | | 6, 9 | **3, 4** | | |
| pythia-14m | all | | | 7, 6 | **5, 5** | 3, 4 |
| pythia-70m | all | | | 20, 6 | 8, 5 | 5, 3 |
| pythia-160m | all | | | 37, 10 | 17, 5 | 7, 6 |

Bold is the fewest that the recipe gives, and the two larger Pythias get 8. phi-1_5 and the Pythias had 24 seeds, with all four tensors coded. The others had 8, with tensors 2 to 4 in 8 bits.
We first ran SmolLM2-360M with those coarse too, and its office seemed to have up to 34% at scattered cuts. Its noise was then 50 to 85% of the gradient, too much for
12 seeds to tell from bias. Tensor 4 alone, at 2 bits, left 1 to 2% after 1,000 seeds.

phi-1_5 at 2 bits misses our bar of 10%, so the recipe does not use them. Rescaling each decoded row to its true length brought 10 to 12% down to 9%, too little to build.

## The Pythias

Their bias is not from long rows. Nearly all of it is in the keys of the top layers, whose attention is so sharp that noise of a tenth changes which token wins.
Those keys are also most of the gradient's length. The median matrix has a bias of 3 to 9%. We hoped that it would average out over texts, but the sum for
48 micro-batches of pythia-160m kept 18% at a cut of 1, and 34% at 11. At 6 bits that was 0 and 18%: a few micro-batches dominate that sum, so the last cut is not safe on every text.

Only less noise helps, and the width does not tell which models need it. The probe that keeps a model out of bf16 does: it fails for pythia-70m and 160m, and passes for the other wide
ones. Such a model is **delicate**, and gets 8 bits. Models narrower than 512 are not probed, and get 5.

They first got 6 and 4, on the evidence of the one text above. More texts showed that to be luck:

| the worst bias in %, of the server's gradient and of the office's | texts, cuts | 4 bits | 5 | 6 | 8 |
|---|---|---|---|---|---|
| pythia-14m, 32 seeds | six, all | 11, 14 | **6, 5** | | |
| pythia-160m, 12 seeds | three; 1, 6, 9, 10 and 11 | | | 12, 8 | **4, 5** |

On two or three new texts each, at every cut, the worst was 5.8% for pythia-14m, 2.9% for 70m and 7.7% for 160m.
One more text, with the final code and 24 seeds, gave at most 3.9% for pythia-14m (every cut), 2.3% for 160m (cuts 1 and 11), 4.9% for SmolLM2-135M (1, 15 and 29) and 3.1% for 360M (5).
Taking the fifth bit from tensor 3 would keep the upload as it was, but cost pythia-14m 0.7% of its gain.
