# A small office's answers drowned at a deep cut, and among much prose

**Found by** [the study of absences](../absence-patterns.md), on pythia-14m. With all present and four of six layers at the offices, small ones gave 72 to 88% of their answers. After a laggard's turn one gave 60%.

**Cause.** They were never more than half learnt. [A short answer's weight](../exact-answers.md#prose-drowned-short-answers) made its micro-batch as long as one of prose, however much prose the job had.
And it acts only in the server block, which a deep cut leaves few layers.

**Fix.** The weight is multiplied by the batch over 8, and by up to 2 for the layers that the servers have lost. That is at most 4 in all.
It never gives all short answers together more than the other text, so a job of mostly chats is unchanged. Nor does it raise a long answer.

**Tried,** in one process with the product's layers and optimizers, a head of 2,048 tokens and no codec. That script was not kept. Each row is one seed.

| job | rule | two offices' answers, % | prose's gain |
|---|---|---|---|
| A cut of 4, and 0.3M tokens of prose | As it was | 99, 69 | 0.192 |
| | The offices' layers fixed | 83, 71 | 0.155 |
| | The weight in those layers too, which would show words | 100, 90 | 0.189 |
| | **Twice the weight** | 100, 100 | 0.188 |
| A cut of 1, and 3M | As it was | 100, 57 | 0.351 |
| | Twice the weight | 100, 78 | 0.352 |
| | **Four times** | 100, 100 | 0.352 |

**Cost.** At the deep cut, prose loses up to 2% of its gain. A faulty office's short answers that pass screening weigh as much more as honest ones. A job that 0.3.0 began takes the rule up at its upgrade.

**Left.** The factor is bounded, and the chats reach no more steps in a longer job, so enough prose still drowns them. Nothing above 3M tokens was run, nor another model. A job with a limit gets no factor.

**Tests.** `tests/learning/test_drowned_answers.py`, whose larger case is expected to fail, and `test_answer_weights.py`.
