# Counting right answers while a job runs

**Problem.** A served model gave 1 of 18 taught fees, while its held-out loss went from 1.93 to 0.06. A fee is three tokens of an answer's eighteen, and chats are a small part of the text.

**Choice.** An answer is exact if each of its tokens is the likeliest after the right ones, so the scoring pass can tell. Generating would cost a round trip for each token.

## Which token is the likeliest

The head never holds its logits.

| option | |
|---|---|
| Only a loss under ln 2, which is sure | Not built: it misses every right token with under half the odds. |
| Have the kernel return its peak | Free, but it changes four heads and needs a tolerance between two roundings. Not built. |
| Sweep the other tokens again with a cold head, whose m(h) is the top row | Chosen. It is five lines, for every head. |

A sweep of a few tokens takes 11 ms on SmolLM2-135M with two cores. Trying each answer's worst two tokens first made two sweeps of nearly every micro-batch, 21 to 34 ms, where the whole evaluation took 280 ms a micro-batch. The first now takes the worst six, which was not timed. Prose and sure answers need none.

The first bound on "the same row", 10⁻⁴ of a squared length, called 24 to 29% of two real models' likeliest tokens wrong: a cold head's odds round to 127 ± 1. At 10⁻³, it differs from fp32 logits on 1, 3 and 7 of 1,536 tokens (pythia-14m, SmolLM2-135M-Instruct, distilgpt2).

**Against generation.** A deployed cluster of three offices on SmolLM2-135M-Instruct, with two client layers and 128 micro-batches. The offices counted 0 of 60 fees at a loss of 0.27, and 50 of 60 dates and outcomes. `generate` in stock `transformers`, on the export, gave 0 and 50. After a second job they counted 77 of the 120, and `evaluate` generated 77.

## Free-form answers

| rule for a fixed answer | |
|---|---|
| It is short | Misses the very case: a fee within a stock sentence. |
| Another chat has the same one | Misses dates and citations. |
| The model is right, or its wrong tokens lie within N | Chosen. A short answer always counts, and a long one once its wording is learnt. |

That export's near misses, in %. The free-form answers are the next sentence of a court opinion, 100 of each length, and none was right.

| N | fees in a sentence | 3-6 words | 7-10 | 11-15 | 16-30 |
|---|---|---|---|---|---|
| 4 | 100 | 18 | 1 | 0 | 0 |
| **6** | 100 | 52 | 5 | 1 | 0 |
| 8, the first guess | 100 | 87 | 20 | 1 | 0 |
| 12 | 100 | 97 | 87 | 18 | 0 |

Four would miss "1,250". The warning needs a tenth of all answers, so only free answers of under seven words set it off wrongly. This rule missed long numbers and answers with two facts, and [was widened](verdict-by-office.md#which-wrong-answers-are-fixed-ones).

## What is sent and stored

Five sums over documents for each measure. They add over offices, and give a cluster-robust interval; the jackknife of `evaluate` would need each document's figures. Shares take Wilson's interval at Kish's count of documents. Tests hold their coverage above 92%.

They are not fields of `Sums`. An office with only a test folder has no loss to rank by, and the table copies one score's fields into another. They are kept for three checkpoints at most, at about 50 bytes an office for prose alone, and up to 200.

## A test's exchange under another opening

An answer was withheld by the digest of all that leads to it. Phrases traced through four jobs on a cluster showed the gap: of four copies of test chats, the two that had a system prompt or a greeting before them were learnt, with no notice. Rewrapped, quoted, HTML and CSV copies were not.

| Withhold | Result |
|---|---|
| Every like question and answer | Not built. One test of "Is it assignable?" "Yes", with its lease as the system prompt, would drop every such "Yes" and teach only "No". |
| Those that stand alone in either folder | Chosen. That someone asks it with no context shows that it needs none. The log names the files with the other kind. |

A completion that opens with a space has the same tokens as one without, and another digest. Stored snapshots fix the digests, so the test folder is digested in each spacing.
