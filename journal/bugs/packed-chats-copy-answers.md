# A small office's answer was often wrong, at a held-out loss near 0

**Fixed.** It was what was left of [the bug of offices that specialise](offices-specialise.md).

**Found by** the independent retest of the model.

**The case.** `splitlap run` on pythia-14m with derived settings, no fault, the job's `seed` as below, and `local.pseudonymise = false`.

- Four offices have 6,000, 1,200, 500 and 200 pairs, and one completion each: `family`, `crime`, `labor` and `patent`.
- A prompt is `Note: `, nine words drawn from [these thirty](short-answers-wrong-labels.md), and `. Area?`. One word, at a random place, is replaced by one of the answer's three key words:
  divorce, custody, marriage; arrest, theft, prison; strike, union, overtime; invention, license, design.
- The export answers 100 new notes for each answer in stock `transformers`, greedily, each alone and through its chat template.
- Plain training is peft's LoRA of rank 16 on all linear layers, for one epoch of the pooled rows, 16 unpacked rows a step, with AdamW at 5e-4 and linear decay.

| seed | worst answer, % right | the same rows shuffled among the offices | plain training |
|---|---|---|---|
| 1 | 29, at a held-out loss of 0.016 | 100 | 100 |
| 2 | 95 | 100 | |
| 3 | 100 | | |
| 4 | 67, at a held-out loss of 0.001 | 100 | 100 |
| 5 | 92 | 100 | |

With one chat a sequence (`train.sequence_length=32`, `train.batch=32`), seed 1 gave 100 on all four.
Four equal specialists held, and so did one niche office beside three general ones, at one seed each. pythia-70m with half the rows gave 90, against 87 shuffled.

**Cause.** There were two.

1. About 23 chats of one office shared a sequence and saw each other, so all but the first could copy the answer. The smallest office then had about eight chats that taught it.
   Held-out chats were packed alike, so the loss hid it. [The study of neighbours](../chats-and-packing.md#do-neighbours-need-masking) saw only a delay, but it had no answer that was this rare.
2. A [draft](../drafts.md)'s head has 2,048 rows, so tensor 3 stayed long for an answer that was certain. Once the common answers were learnt, its rounding was most of the gradient, and SOAP stepped along that.

**Fix.**

1. The snapshot sets a spare bit in each chat's first token, and tensor 1 ends with a bit for each position. `learning/apart.py` cuts a pass at those marks, and runs chats of about one length together, as a batch.
   The embedding, both blocks, the scores of a job and of `compare`, and `evaluate` all go by the marks.
2. Both sides use the whole head for a draft that has chats.

**Not chosen.**

- A mask and restarted positions. Families pass masks in several ways, the C kernel would need one, and no mask stops a layer that mixes tokens by other means than attention.
- One chat a sequence takes 23 times the trips here, and the study found it far worse for the same trips.

**Tests.** `test_packed_neighbours.py` takes a snapshot through an office's and a server's real passes, in 15 families, and compares losses and gradients with stock peft on each chat alone.
The packed case of `test_system_specialists.py` has eight chats a sequence. It gave 100% in six runs of six, and 33 to 44% in three runs before.

**Afterwards.** The smallest office's answer, in % right, with its mean loss in nats:

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| The first fix alone | 100, 0.008 | 100, 0.006 | 68, 0.287 | 98, 0.161 | 100, 0.015 | | | |
| **Both** | 100, 0.001 | 100, 0.001 | 100, 0.001 | 100, 0.001 | 100, 0.001 | 100, 0.005 | 100, 0.002 | 100, 0.002 |
| Plain training | 100 | 100 | 100 | 100 | 100 | | | |

[Offices that specialise](offices-specialise.md) and [too few updates](too-few-updates.md) have their own cases' scores. The first's harder case got worse, until an office's own steps were shortened. The runs here are from before that.

The other three answers were at 100% in every run. [A smaller office still lost its answer](small-office-reaches-few-steps.md). We first took the 68% for the price of nine micro-batches that each have one answer. But the same steps in one process gave 100% at every seed,
with the codec too, and with a late client block. Only adding the draft's head raised the loss there, from 0.001 to a mean of 0.005.

Each chat now has a [long row](../massive-activations.md) of its own. With 22 chats in a sequence, the codec's bias in the server's gradient stayed within 2% on pythia-14m (cuts 1, 3 and 5) and SmolLM2-135M (1 and 15), by four draws each.

**Cost.**

- Tensor 1 has one more bit a position. Servers learn where each chat begins, in held-out text too. In training text the loss mask nearly told them already.
- A pass of chats is several smaller ones, with up to an eighth of padding. A draft of chats sweeps the whole head twice more for each token of an answer, once at the office. A job of 5,000 short pairs with unshaped links trained [17% slower](../landing.md#checks).
- The snapshot's format number stays. One that release 0.1.0 made has no marks, so its job goes on with the same tokens, and its chats still see each other.
- Prose runs as before: its documents see those before them, and its drafts keep their noise, which text with a very low loss might show.
