# Offices that a deadline cuts short

## The problem

Under a limit, small offices finish their text while the largest sends what its link allows. In `deadline` (pythia-14m, 16 offices, skew 1.2, link rates over 64, 90 s) the
largest has 37% of the text, all German, and gets through 13 to 25% of it. The next two hold code, and the rest prose. German then gained less than if every office had been
paced by the largest, although the job trained on 2.5 to 4.5 times the tokens.

*Paced* gives each office the share of its text that the largest covered, as a whole epoch with its own derived recipe and decay. It took 96 to 99 s. That is a harder baseline than a long job that is stopped.
*Alike* is the same job with prose everywhere. Two runs at a time shared an 8-core virtual machine, which links left mostly idle.

## First design: weight by shortfall (6ec0520)

An office's gradient is multiplied, after the refresh and the checks, by how much more slowly it gets through its text than the median office. Tensor 4 carries that to its contribution.

| gain in nats, seed 1 | German | code | prose | alike |
|---|---|---|---|---|
| Paced | 0.678 | 0.089 | 0.055 | 0.169 |
| No weights | 0.546 | 0.225 | 0.209 | 0.269 |
| At most 2 | 0.591 | 0.235 | 0.189 | 0.266 |
| At most 4 | 0.648 | 0.219 | 0.177 | 0.258 |
| At most 8 | 0.683 | 0.200 | 0.166 | 0.244 |

Only 8 reaches the paced gain (also at seed 2: 0.735 against 0.716), and it costs 9% where the text is alike. I had guessed that 4 would be enough and nearly free.
Unequal weights shrink the effective batch, and a cooperative's text is mostly alike.

## Second design: only as far as its text is apart (chosen)

Each trip gives 16 channels of its mean output. An office's extra weight is scaled by the squared distance of its mean from everyone's, over the spread among one office's trips, up to 1.
That was 1 for German and code, and at most 0.01 for the large offices of one kind. Outputs are used because tensor 1 differs with an office's cut.
The learning rule had changed slightly since the table above, so the baselines were run again.

| seeds 1, 2, 3 | German | code | prose | alike |
|---|---|---|---|---|
| Paced | 0.667, 0.718, 0.612 | 0.077, 0.110, 0.054 | 0.045, 0.088, 0.043 | |
| No weights | 0.542, 0.670, 0.506 | 0.217, 0.203, 0.187 | 0.209, 0.219, 0.219 | 0.270, 0.282, 0.265 |
| **Weights** | 0.673, 0.746, 0.617 | 0.202, 0.188, 0.175 | 0.172, 0.179, 0.177 | 0.266, 0.282, 0.264 |

Every kind is above its paced gain at every seed, German narrowly. Weighted by text, the gain rises from 0.343 to 0.363, and prose pays 0.04 nats for it. The bound of 8 was chosen on seeds 1 and 2.

With the final recipe, on 2 cores, the three seeds gave German 0.680, 0.747 and 0.647 against a paced 0.627, 0.712 and 0.514. Code had 0.188 against 0.071, and prose 0.181 against 0.062.

Not measured: kinds that differ only a little, such as two fields of law; an office cut to under an eighth; a faulty office that is also weighted up, whose contribution is still cut to four times the usual length.

For seed 1, `plan` gave 50% of the text in 57 s and 72% in 143 s. The run covered about 63% in 90 s.
