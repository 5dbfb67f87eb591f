# A few hundred chats have too few steps to teach a table

**Found by** the `tasks` benchmark. **Open.**

**How it showed.** 280 chats gave 54% of their fees at two offices and 71% at eight, against [57 to 67% and 97% in one process](../padding-and-the-rate.md).

**Measured again** with `splitlap run` on SmolLM2-135M-Instruct, one server and no shaper. Stock `transformers` answered 150 questions on 12 fees, so one fee is about 8 points. One run each.

| offices | settings | micro-batches | fees |
|---|---|---|---|
| 2 | Defaults | 68 | 46% |
| 2 | No rehearsal | 68 | 45% |
| 2 | No rehearsal, fp32 and lockstep | 68 | 53% |
| 2 | A rate of 3e-3, not 1.8e-3 | 68 | 58% |
| 2 | `chat_epochs = 2`, which derives that rate and a batch of 2 | 136 | 98% |
| 8 | Defaults | 224 | 86% |

**Cause.** Mostly not the nodes: with no rehearsal, codec or lateness, the job gains one fee. Each fee is seen about eight times, and at two offices a step has four or five chats, so the job ends before the table is learnt.
The gap that is left to one process is one or two fees, which single runs cannot tell from chance. That script was not kept, and was not run again.

**Tried.** The higher rate gains too little to tell. A second pass works, but is not the default: offices [consent to a number of passes](../office-terms.md), and they pack their text before the job's size is known.
Packing one chat to a micro-batch gave 265 of them at two offices, and 74% of the fees, in one run with 100 chats on fees among 280. So more steps alone do not suffice, and it was not kept.
Chats [now fill 128 micro-batches](small-offices-had-too-few-steps.md), which teaches a table with 72 chats an answer, but not the test's with 17. That page also shows that real nodes reach fewer steps than one process.

**Test.** `test_one_epoch_of_a_hundred_chats_teaches_twelve_answers` is expected to fail. It passes with six passes.

## Related shortfalls

- **Frozen servers and deep cuts.** In the case of `test_shared_block_gain.py`, the shared block keeps 50% of the pooled gain. Twice the step gives 80%, with a quarter of the damping too 88%, and four times the step with that damping 126%.
  We did not keep it. That case scores the 20 rows that it trained on, and [longer steps did worse on held-out text](../shared-block-rule.md#with-no-decay).
- **A tiny job leaves the offices' layers untrained.** Any step on so little text shows its words to the other offices, so nothing was tried.
- **Much prose drowns short chats.** Nothing was tried beyond [the earlier weights](../exact-answers.md#prose-drowned-short-answers).
