# A merge's cover

**The problem.** A merge waited for four micro-batches, whatever the cut. That was set by an attack that ranks single rare words. A separate study wrote a reader of whole passages, and from the smallest merge of 17 layers of phi-1_5 it got 72% of next tokens, against 34%.

**The bar.** From the smallest merge that a cut and rank allow, the reader gets at most 5 points over its control.

## The reader

`benchmarks/studies/merge_reader.py` asks how a change would move each candidate's logit, by forward-mode differentiation of the stock model, so it works for any family. On the first case it got 68% against 35%, close to the earlier reader.

- **The control is paired:** the same passages, read from a merge that has eight others in their place. The earlier control was other passages, and the two sets differed by 3 to 7 points by themselves. That hid a leak: 256 passages at 17 layers had looked like chance, and are 18 points over.
- **A large merge is simulated.** Its other passages are 48 real gradients with alternating signs, scaled up. On pythia-70m at five layers, 128 and 256 passages gave +2.5 and +1.3 so, +3.0 and +1.6 from as many real ones, and +2.3 and +1.4 from real ones with no signs. That was not checked on phi-1_5.
- The adapter's B is zero, and the optimizer has had ten merges. There is one seed, and 1,024 scored tokens, which are the same in most rows. A difference is good to about a point.
- In bf16 the reader lost half of its lead on pythia-14m (+7 for +13), so it runs in fp32.

## What it read

Points of next tokens over the control, by passages of 512 tokens. A star marks a frozen first layer, which is not sent. Tokens in place are in brackets, where they were read. The last column is what the rule now asks, with that layer frozen.

| Model | Cut | Rank | Passages: points | Rule |
|---|---|---|---|---|
| phi-1_5 | 2 | 16 | 4: 8.8; 15*: 7.7; 32*: 5.4; 64*: 4.3 | 65 |
| | 4 | 16 | 8: 7.5 | 196 |
| | 8 | 16 | 32: 11.0 | 549 |
| | 14 | 16 | 897*: 6.0 | 2,023 |
| | 17 | 16 | 12: 33.2; 256: 18.0; 1,863: 3.6 (-0.3) | 3,755 |
| | 23 | 16 | 512: 14.7 | 11,169 |
| | 2 | 64 | 8: 6.9; 257*: 4.4 | 257 |
| | 4 | 64 | 32: 7.4 | 782 |
| | 8 | 64 | 128: 10.3 | 2,193 |
| SmolLM2-135M | 2 | 16 | 4: 5.6; 11*: 5.1 | 19 |
| | 10 | 16 | 16: 8.9; 114*: 3.7 | 202 |
| | 20 | 16 | 128: 7.7 | 1,124 |
| | 29 | 16 | 512: 4.9; 2,493*: 1.1 | 4,192 |
| | 2 | 64 | 16: 5.0; 41*: 3.8 | 73 |
| | 4 | 64 | 122*: 3.6 | 218 |
| pythia-14m | 1 | 16 | 4: 5.9 (0.5) | 14 |
| | 2 | 16 | 4*: 8.0; 4: 8.5 (-0.5); 8*: 3.6; 9*: 5.1 (0.6); 12*: 3.8 | 15 |
| | 3 | 16 | 5: 9.4 (-0.3); 18*: 1.9 (-1.5) | 31 |
| | 5 | 16 | 35: 0.8 (-0.1) | 99 |
| | 2 | 64 | 8: 6.9 (0.0); 16*: 5.4; 33*: 4.9 (-0.4) | 57 |
| | 3 | 64 | 71*: 2.8 (0.0) | 123 |
| | 5 | 64 | 140: 1.4 (0.2) | 395 |

## The rule

For each layer that is sent and each unit of rank: as many tokens as the model is wide and at least 448, and one more for each of the layer's weights times the cube of the offices' share of the depth (`cuts.cover`).

| Guess | What was wrong |
|---|---|
| In proportion to the weights sent | pythia-14m at two layers leaks as much as phi-1_5, with a sixteenth of the weights. |
| 320, then 448 tokens for a low layer of any model | phi-1_5 was still 7.7 over at 15 passages. The lead there falls only as about the 0.4th power of the text. |
| 0.6 for the upper term | phi-1_5 at 14 layers was 6.0 over. |

The cover is a job key, so that all servers wait alike, and a job that has begun keeps it. It is counted for each unit of rank, since a job's rank can grow.
Models under 128 wide were not measured, and keep about the old cover.

**Not tried.** Noise: the earlier study needed four times the sum's own size, which cost 30% of the gain. Sending the upper layers' changes less often than the lower ones', which would keep deep cuts' first layers prompt.

## What it costs

`"auto"` now takes no cut whose covered merges would be rarer than four times the batch that suits the job, the rarest that have been scored. In the planner's model of 400 offices, 16 servers and a billion tokens, the deepest cut falls to 9 at rank 16, and to the least at rank 64. Deep cuts had about doubled that job's pace, and most of that is gone.
A cut that the job sets stays, and gets few merges.

**`uneven` now misses its bar.** At commit 31797a04, overlapped, seed 1, one run each on a crowded machine, against one pooled run:

| | Versions a merge | Of the pooled gain (bar 95%) | The worst kind (bar 80%) |
|---|---|---|---|
| With the cover: 29,000 tokens at rank 64, so about 16 merges | 11 | **94.1%** | 92.6% |
| With the old one | 2 | 95.9% | 95.0% |

Both have the frozen first layer, which pooled training lacks. Seeds differ by about 2 points, which is more than this gap. Lockstep was not run.
No shallower cut is left to derive. To try next: a lower rank where the cover leaves few merges, and a merge's warm-up and damping, which were tuned for merges of one or two batches.
`tasks` with 8 offices was stopped after 35 minutes on three shared cores, in its second round of answers, so its bar is not confirmed. Its held-out loss had fallen from 2.25 to 0.012.

## Plain SGD

Its merges now wait too, four times as long for rare words since they are not levelled. Its weights must be the sum of every micro-batch, so its last merge steps on whatever waits.

| Option | Outcome |
|---|---|
| Leave the remainder unstepped, as other optimizers do | Rejected: it breaks the check of *once* by the weights. |
| Hold one full merge back while stepping the one before | Rejected by reasoning: the held one ages by a version, which K = 0 forbids. |
| Stop stepping once under two covers remain, by the job's progress | **Chosen.** A job that is tiny, or that ends sooner than its progress said, still has a thin last merge. So offices still decline SGD by default. |

A stopped job's sum waits in its checkpoint, as under the other optimizers.

## Text that comes again

A tester found that four passages, taught for eight epochs, stepped the shared block as if they were 32, and that the ending of a tiny job advised more epochs.
Each server now counts an office's micro-batches since the block's last step, and those beyond one epoch's hide nothing. That count was not saved at first, so a sum that waited in a checkpoint counted for nothing after a restart. A tester's job, which regrouped often, then took no step in 114 merges. The counts are now saved with the sum.
It still overcounts an office that moves to another server within one sum, and by up to a quarter a sum that straddles two shuffled epochs. A job whose whole text is under one cover now never trains the offices' layers, and says so.

## Anchors

An idle office's anchors join the merges, and count for no cover. Each stands for 8 to 24 trips. We read eight of them from the smallest merge of SmolLM2-135M, at two layers and rank 64, with `--anchors` and a case's fourth number.

| points over the control, at a weight of | 1 | 8 | 24 |
|---|---|---|---|
| Prose that the server block was taught once, and has wholly forgotten | 0.8 | 0.3 | 0.9 |
| A target that is the label itself | 3.0 | **5.3** | **5.6** |

An anchor has no label, and a model that saw prose once is hardly surer of its next token, so the first row is luck at any weight. The second is the worst that a chat can be: an answer that was learnt for certain, and then lost.
It passes the bar, and stops there only because one low layer tells no more. So a chat's anchor weighs at most one trip in a merge, as its answers' own weights already did. The server block gets its whole weight, and sees the shared layer's drift through it.

Clipping an anchor to a usual trip's length would have kept light pulls whole, but a few tokens could then still stand out. Making the merge wait longer would [stop the offices' layers in every absence](bugs/offices-layers-stopped-in-absences.md) again.
Two system tests of answers and of the hold on each layer passed with it. **Not measured:** what it costs answers at a deep cut, real chats, and one anchor's sum over many merges.
