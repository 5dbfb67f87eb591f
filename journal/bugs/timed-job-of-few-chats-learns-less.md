# Under `max_seconds`, a job of few chats learns less since they are packed loosely

**Found by** the independent retest of the model. **The padding is [no longer sent](../trip-lengths.md),** though the cases below were not run again. With four offices of 120 pairs and 25 s on one core, pythia-14m gave 7 of 80 answers, where it had given 77. With three of 60 pairs and 15 s it gave 27 of 60, and had given all. Each is one run.

**Cause.** A trip of [loosely packed chats](small-office-reaches-few-steps.md) has one to three of them, not about 20, and takes as long. A job that ends by its epochs or `max_tokens` is as good as before, or better.

**Tried,** on the first case. No batch or rank helps, so the recipe cannot mend it. Each is one run, scored in stock `transformers`.

| | right, of 80 |
|---|---|
| Before loose packing | 73 |
| Now, with a derived batch of 5 and rank of 64 | 10 |
| A batch of 2; of 1; of 1 at rank 16 | 11; 8; 9 |
| `train.sequence_length = 64` | 46 |
| Tight packing | 68 |

**Tried and undone:** a spread that is fixed with the job, and is 64 over its epochs under `max_seconds`, so that an answer would still reach 64 steps in all.
The first two cases rose from 6 to 53 of 80, and from 21 to 60 of 60. But scarce credit is shared out by an office's micro-batches. With 6,000, 1,200, 500 and 60 pairs, 100 epochs and 50 s,
the smallest office had 4 trips and not 50, and its answer fell from **50 of 50 to none**. Each is one run. An office cannot tell the two kinds of job apart, since it packs before it knows the others' sizes.

**Not chosen.**

- Tight packing in a job with `max_seconds`. A resume may change that key, and an office must be able to make the same snapshot again. A generous limit would also bring back the lost answers.
- Not computing the padding. It would still be sent, and trips would differ tenfold in cost, which the tests for slow servers and the room for graphs do not expect. It was not run.
- Undoing loose packing. A small office's answer was lost without a word in jobs with the default settings, which is worse.

A shorter `train.sequence_length` has less padding. The cure is to send none, which changes every tensor's shape.

**Test.** `test_a_job_that_is_short_of_time_spends_little_of_it_on_padding` counts the tokens that an office sends.
