# Faulty offices: what to check, how often, and what to do about it

## The problem

The release bounded a gradient at 100 times the usual length, and rescaled it in silence. A constant tensor 3 within that bound cost 94% of the gain
at 128 offices, and nobody was named. And one micro-batch that overflowed was sent again until its office was cut off for good.

An earlier study in one process had tried the usual remedies. Clipping each row was no better than nothing. Clipping at the cut, centred clipping,
and comparing a contribution with the others' all lost. What won uses the split's own structure: an honest tensor 3 is m(h) − W[label], so m(h) − g is a row of the head.
We began from that rule, and three of its five parts changed in the product.

## Fit: many tokens of a few trips, not a few tokens of every trip

The study checked 8 tokens of every trip, and kept a fading sum of residuals for each office. But the head's kernel works in tiles of 64 tokens.

| a sweep for the nearest rows | 8 tokens | 64 | a whole micro-batch | a whole trip |
|---|---|---|---|---|
| pythia-14m, 128 tokens, one core | 3.3 ms | 3.3 | 6.2 | 23 |
| phi-1_5, 512 tokens, two cores | 30 ms | 30 | 204 | 4,100 |

So on the small model that rule would cost 14% of a pass of one trip, and twice that in lockstep, where m(h) must be swept too. Its sums would also have to travel
to whichever process runs the next pass. We did not build it. One trip of 128 tokens has about the power of the fading sum, and needs no state at all.

The summed residual's square, over what noise explains, least to greatest, at the base weights with drafts:

| | pythia-14m, 64 tokens: 4 bits | 2 bits | phi-1_5, 256 tokens: 4 bits | 2 bits |
|---|---|---|---|---|
| Honest: prose, code, German, base64, short answers | 0.40-1.08 | 0.65-1.33 | 0.43-0.72 | 0.90-1.03 |
| A bias of a twentieth of a row | 10-14 | 1.7-2.8 | 47-53 | 6.0-7.1 |
| Negated | over 100 | over 11 | over 295 | over 33 |
| The limit, 1 + 7√(2/width), before rounding is allowed for | 1.9 | 1.9 | 1.2 | 1.2 |

At 2 bits 64 tokens were too few, so the check takes up to 256. A server that rounds as a GPU does, imitated on a processor, used at most 0.6 of its limit on three models.

Checking one trip in 32 would let 31 ruinous ones through. But what ruins is one-sided: |Σg|²/n was about 1 row² for prose, under 6 at worst, and over 60 for a stuck direction.
That needs no head, so every trip above 8 is checked. It cannot be the verdict, since honest one-word answers reach 37.

## Surprise: the median of inner tokens, against the calmest office

The study refused a trip if mean⟨g, h⟩ passed 2 + 12/√n. Its one-word answers had two tokens a micro-batch. Packed, they have 90 on phi-1_5, and their mean was 2.75-3.56 against a limit
of 3.27: the base model does not expect the end token. The office would have been paused for exactly what it had to teach. We now take the median over tokens that are neither first nor last in their answer.
Honest text then stayed under 0.3 on three models, labels of the token before were over 3.3 (of the token after, over 2.3), and random ones over 11.

A fixed limit would also refuse every office on a random model with large or tied embeddings. One trip cannot tell wrong labels from a model that knows nothing, so the bar rises with the calmest of the last 64 trips.
The price is that an office alone on its server from the start sets its own bar.

## Contributions: sums are not Adam's changes

The study cut to twice the median and refused a cosine over 0.97 with the last. Sums of gradients have heavier tails, and now and then an honest one passes even four times the median.
A tiny office that repeats its text each epoch would honestly pass any cosine. So only contributions from one epoch are compared, and the limit is what two codings of one vector give.
The first comparison was going to be with the last contribution received. A rejected one is sent again with the same text, so it must be the last one merged.

A median needs three offices on a server. The server's own gradients, which no office controls, bound the first few.

## The known answer

Honest precisions erred by at most 0.3% on five models at cuts of 1 to 28 layers. Noise of 0.1 deviations on the weights gave 10% or more, and of 0.03 gave 3-14%. Forced bf16 erred by 17% at pythia-14m's fifth layer,
so such a job widens the 5% by twice its own error. Asking only on joining would miss memory that rots during a job of weeks, so the answer also comes with every 16th contribution.

## Retire the micro-batch, or pause the office?

A refusal does not say which is at fault. Sent again at once, a faulty box would burn three tries on each good micro-batch, and lose text before it was paused.
So a declined micro-batch goes to the back, and only its first refusal raises doubt. A bad box then fails eight different ones and is paused with none retired. A bad micro-batch fails alone, later, on other weights.
An office too small to reach eight would be retired whole and never named, as would every small office under a ruined model. Hence the cap on retirements.

A pause is not for good, since the check may be wrong and the fault may pass. The job waits a minute for the office, which is two more tries.
The release called a job diverged if most offices with work left sent bad tensors. Two faulty offices that are left last would meet that, so it now counts all that have joined.

## Through the product

pythia-14m, two servers, unshaped links and the default recipe, with a quarter of a million tokens at 32 offices and half a million at 200. The fault begins after the first update. Exports were scored
in stock `transformers`. The table has the share of the gain with that office absent. Bold is a mean of three seeds, and the rest is one. The runs with no checks were made apart, against their own baseline.

| | one of 32: no checks | checked | with a fifth of the text: no checks | checked | one of 200 | with a fifth |
|---|---|---|---|---|---|---|
| A fixed direction | 37 | **99.8** | -215 | **100.7** | 101.0 | |
| A bias of a twentieth | 98.7 | **99.5** | 88 | **100.2** | 100.9 | 102.1 |
| Negated | 95 | **100.3** | diverged | **100.3** | | |
| Random labels | 88 | **99.5** | diverged | **100.2** | | 103.0 |
| Shifted labels | 85 | **99.9** | diverged | **100.5** | | |
| A fixed contribution | 83 | **100.7** | 81 | **100.1** | 100.5 | 103.3 |
| Damaged weights | 99.8 | **99.7** | 106 | **100.8** | | |

The office was named in every checked run, and no other was. The worst single seed kept 97.0%. Seeds differ by up to seven points, and a job with that office derives a slightly larger batch.
With a fifth of the text and one seed, lockstep kept 102% under a bias and under shifted labels. With all four tensors at 2 bits it kept 100% under a bias, 97.4% negated, and 96.4% with a fixed direction, which is under the target.

**Damaged weights did no harm to the gain.** Noise of 0.1 deviations on one layer still teaches the servers something true. We name such an office because its box cannot be trusted, not because this damage cost anything.

Of 57,375 honest trips, in `uneven`'s three kinds of text and with half the offices holding one-word answers, none was declined. That covers overlap, lockstep and 2 bits, over three seeds. Between 0 and 32 contributions a run were shortened.

| the checks' share of a server's time, in passes of one trip | with drafts | lockstep |
|---|---|---|
| pythia-14m, 128 tokens | 3.4% | 5.2% |
| SmolLM2-135M, 128 tokens | 0.4% | 0.6% |
| phi-1_5, 512 tokens | 0.1% | 0.4% |

The aim was 1%, and the smallest model misses it. By the first table its sweeps should be about 1% and 2%, so most of the rest is small operations that a pass pays once.

With the final rule, each kind kept 99.2 to 102.6% at 32 offices as a mean of three seeds, and the worst run 98.8%. At 400 offices, with one seed, each kept 99.0 to 100.2%, and 99.6 to 103.8% with a fifth of the text.
The office was named in every run, and no other was. Of 34,851 honest trips, in `uneven`'s text and with one-word answers, none was declined.
