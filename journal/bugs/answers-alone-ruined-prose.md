# A job of short answers alone ruined the model's prose

**Found by** the review of the known issues, which put the cost at 0.4 nats. With rounds it was **8 nats** on pythia-14m, and the model was handed over as unchecked.

**Cause.** Nothing held the model anywhere but at the answers. Anchors are an office's own text, and only assistants rehearsed.

**Measured** on real nodes with pythia-14m and one server, asking the export in stock `transformers`. Three offices have twelve fees each, in three wordings. The figure is the gain on 16 court opinions, in nats, from one run. Every run had all fees right, in a new wording too.

| what the servers hold to the base model | weight | tokens a trip | gain on prose |
|---|---|---|---|
| Nothing | | | -8.40 |
| The public chats, as for an assistant | 0.25 | about 8 | -1.37 |
| Their answers as prose, in passages of 64 tokens | 0.25; 1 | 23 | -0.87; -0.79 |
| 128 passages that the base model wrote | 0.25 | 23 | -0.93 |
| **The answers, in passages of 32, four times as often** | 1 | 45 | -0.44, -0.38 |
| The same | 4 | 45 | -0.20, -0.16 |
| The answers, in passages of 128 | 1 | 180 | -0.32 |
| 256 written passages, of 32; of 128 | 1 | 45; 180 | -0.37; -0.20 |

Written text is a little better, since there is more of it. But a server would have to generate it, with no cache. A weight of 4 took a second round.

| other jobs | without | weight 1 | more |
|---|---|---|---|
| 192 fees at four offices: prose; rounds; wrong of 96 in a new wording | -8.81; 2; 6 | -0.95; 2; 1 | At 3: -0.49; 4; 6 |
| 400 pairs of feedback: prose; preferred of 100 | -0.083; 91 | -0.043; 90 | |
| The 36 fees, with prose in a tenth of the trips: held-out gain | -0.24 | -0.11 | At 2: -0.08 |
| With prose in a third of them: prose | +0.044 | +0.054 | |

**Fix.** A base model rehearses prose if under an eighth of its job's micro-batches are prose, and answers fill under half of their places. An office's profile has that share. The first twenty answers are left out, so that the check of a job of feedback still scores text that nothing held.

**What failed.** To hold rounds to the weights that they began from, on the same public text, beside the offices' own anchors. Prose had gained 0.057 with no round, and kept 0.040 with that hold and 0.044 without.

**Cost.** The job of 192 fees took 183 s for 171. Servers load the first layer too. A base model whose job sets `model.rehearsal` now reads prose where it had chats. Nothing was run on a larger base model.

**What stays.** The loss is a ninth of what it was or less, but not nothing, and the model is still handed over. More weight trades it for rounds. Plain SGD does not rehearse, nor does a job with offices of 0.5.0, which report no share.

**Tests.** `test_a_few_short_chats_teach_a_table_of_fees`, which now reads prose too, `test_a_base_model_rehearses_if_it_has_little_but_short_answers` and `test_a_base_model_rehearses_other_prose_than_offices_score`.
