# A small office's answers drowned at a deep cut, and among much prose

**Found by** [the study of absences](../absence-patterns.md), on pythia-14m. With all present and four of six layers at the offices, small ones gave 72 to 88% of their answers. After a laggard's turn one gave 60%.

**Cause.** They were never more than half learnt. [A short answer's weight](../exact-answers.md#prose-drowned-short-answers) made its micro-batch as long as one of prose, however much prose the job had.
And it acts only in the server block, which a deep cut leaves few layers.

**Fix.** The weight is multiplied by the batch over 8, as far as all short answers together then get no more than the other text.
It is also multiplied by the servers' layers at a cut of 1 over those that they have. The whole factor is at most 4, and raises no long answer.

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

On real nodes, with one run for each figure:

| job | the worst office's answers, %: before | now | prose's gain: before | now |
|---|---|---|---|---|
| A cut of 4, all present | 75, 72 | 100, 100, 100 | 0.217, 0.212 | 0.212, 0.209, 0.215 |
| With a laggard | 94, 60 | 100, 100, 97 | 0.210, 0.205 | 0.207, 0.204, 0.208 |
| With four small offices, all present | 35 | **71** | 0.215 | 0.205 |
| A cut of 1, and 3M tokens of prose | 76 | 100 | 0.388 | 0.385 |

The last row needs longer documents than the study takes. With the factor held to 2.1 at the deep cut, four runs with a laggard gave 100, 100, 96 and 78.

**Cost.** At the deep cut, prose loses up to 4% of its gain. A faulty office's short answers that pass screening weigh as much more as honest ones. A job that 0.3.0 began takes the rule up at its upgrade.

**Left.** At a deep cut one of several small offices can still lack answers. The factor is bounded, and the chats reach no more steps in a longer job, so enough prose should still drown them.
Nothing above 3M tokens was run, nor another model. A job with a limit gets no factor.

**Tests.** `tests/learning/test_drowned_answers.py`, whose larger case is expected to fail, and `test_answer_weights.py`.
The latter's expected failure shows only the deep cut's cause. Quick tests that asked for the answers did not tell the cuts apart at every seed.
