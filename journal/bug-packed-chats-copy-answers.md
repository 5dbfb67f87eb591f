# A small office's answer is often wrong, at a held-out loss near 0

**Open,** for lack of time: the cure changes the protocol and the attention kernels. It is what is left of [W3](bug-W3-offices-specialise.md).

**Found by** the independent retest of the model.

**The case.** `splitlap run` on pythia-14m with derived settings, no fault, the job's `seed` as below, and `local.pseudonymise = false`.

- Four offices have 6,000, 1,200, 500 and 200 pairs, and one completion each: `family`, `crime`, `labor` and `patent`.
- A prompt is `Note: `, nine words drawn from [these thirty](bug-short-answers-wrong-labels.md), and `. Area?`. One word, at a random place, is replaced by one of the answer's three key words:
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

**Likely cause.** `records/packing.py` puts about 23 chats of one office in a sequence with no mask, so all but the first can copy the answer.
The smallest office then has about eight chats that teach it. Held-out chats are packed alike, so the loss hides it.
[The study of neighbours](chats-and-packing.md#do-neighbours-need-masking) saw only a delay, but it had no answer that was this rare at the start of a sequence.

**To try.** A mask between chats: that study lists what it takes. One chat a sequence is the way round for a user, but the study found it far worse for the same trips, so it is no default.
Scoring held-out chats one to a sequence would at least show the fault.

**Test.** `test_an_answer_cannot_be_copied_from_the_chats_packed_before_it`, expected to fail. Eight chats with one answer have a summed loss of 86 when packed, and 172 alone.
It shows the cause, and not the export's answers. `test_system_specialists.py` has one chat a sequence, so it does not cover this.
