# A small office's answer was lost when its short pairs were packed tightly

**Found by** the independent test of the model.

**The case.** That of [packed chats](packed-chats-copy-answers.md), with a smaller office. With 6,000, 1,200, 500 and 60 pairs, the export never gave the last one's answer.
With 4,000, 1,200, 500 and 200, and 5% of the key words drawn at random, it gave the last two's to 71 and 30% of their notes. Plain training in one process gave 100% in both, at two seeds.

**Cause.** Sixty pairs filled three micro-batches, and so reached three of 113 steps. A step is as long for 23 examples as for one, and three steps do not teach an answer.

**Fix.** There are three parts. The last two mend what the first broke.

1. Chats share a sequence only up to a 32nd of the office's chats' tokens, so few chats fill 32 to 63 micro-batches. Held-out text stays tight. A snapshot that exists keeps its tokens.
2. A step is shortened to the share of its batch that is not padding, to the power 0.75, by which the rate already falls for a small batch. Without that, ten offices of 40 chats kept under half of their gain.
   The recipe cannot do it, since it may have only an estimate of an office's size. [A batch of one is cut less](small-job-of-chats-learns-less.md).
3. Padding does not count towards the text that a [merge](merge-shows-words.md) waits for. In merges of four trips of 24 tokens, `merge_leak.py` put 5% of the rare tokens in its top hundredth at rank 16, and 22% at rank 32, where chance is 1%.

Only trips with chats count as padded, so prose and the snapshots of 0.1.0 train as before.

**Tried,** in one process with the product's layers and optimizers, and no codec. The smallest office's answer, in % right, at two seeds:

| | 60 pairs | 30 pairs | 200, with random key words |
|---|---|---|---|
| As it was | 44, 78 | 30, 99 | 0, 0 |
| A batch of one micro-batch | 100, 52 | | |
| At least 8 micro-batches | | 100, 100 | 0, 0 |
| 16 | 100, 100 | 100, 100 | 77, 8 |
| **32** | 100, 100 | 100, 100 | 100, 100 |
| 64 | | 100, 100 | 100, 100 |

For the ten offices of chats, tight packing gained 1.07 nats. Loose packing gained 0.73 with whole steps, and 1.10, **1.09** and 1.00 with powers of 0.5, 0.75 and 1.
Filling each version by its text gained 1.05, and would have changed the leader's slots. A shorter sequence cannot be derived, since snapshots are made before the offices have gathered.

**Tests.** `test_few_pairs_still_reach_many_steps_and_many_are_packed_tightly`, `test_a_batch_that_is_mostly_padding_takes_a_shorter_step`, `test_padding_hides_no_words_even_across_a_restart`,
`test_a_server_knows_how_much_of_a_trip_of_chats_is_padding` and `test_a_merge_waits_for_enough_words_however_many_micro_batches_they_are_in`. No quick test scores the answer: the case takes over a minute.

**Afterwards.** `splitlap run` on pythia-14m unless named, with each export scored in stock `transformers`. Gains are in nats on text that no office had. Each figure is one run, on two shared cores.

| job | before | now | micro-batches | seconds |
|---|---|---|---|---|
| The first case, worst answer | 0% | 100%, 100% | 337 to 403 | 72 to 76 |
| With 30 pairs, in sync mode | | 100% | | |
| The second case | 30% | 100%, 100% | 256 to 298 | 62 to 57 |
| Ten offices of 40 chats | 1.066 | 1.099; 1.074 at a batch of 1 | 30 to 380 | 34 to 59 |
| Three of them, on SmolLM2-135M-Instruct | 1.874 | 1.890 | 15 to 114 | 64 to 390 |
| Three offices of prose | 0.100 | 0.101 | 169 | 33 to 33 |
| Those, and four with 60 pairs of one answer each | 0.104; three answers at 0% | 0.117; the worst at 99% | 181 to 397 | 46 to 58 |

**Cost.** Padding is sent and computed like text. An office with few chats has up to 63 micro-batches where it had as few as one, so a job of only such offices takes many times as long, or [learns less in a set time](timed-job-of-few-chats-learns-less.md).
Timed alternately on 32 idle cores, 16 offices of 100 short pairs on pythia-14m took 47, 34 and 35 s at 8a68185, and 46, 44 and 43 s at a06ce34, with about three times the processor time. The first run shared its host.
An office with few chats cannot make again a snapshot that was packed tightly, so it must keep its state folder until that job ends. No release is affected beyond what the changelog says of 0.1.0.
A checkpoint's waiting merge has a new `waiting_padding`, and the servers' protocol a new number.

**Not covered.** A rare answer within a large office's chats is spread by chance alone. An office of more than 32 full micro-batches is packed as before, however long the job.
