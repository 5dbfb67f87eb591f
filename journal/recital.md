# The check for recital before release

**The problem.** `evaluate` found 22 recited passages in an overtrained model, and exited 0. Only an office can tell whether a model gives its text, and it cannot have the model until everybody may.

**The design.** Scoring already tells which tokens a model ranks first. So an office scores a sample of its taught prose, and sends four pairs of counts. The leader's verdict gains the doubt `recites`, and `evaluate` uses the same code.

## What counts

`python -m benchmarks.studies.recital` trains pythia-14m at three offices of 40 short documents. Each row is one run, and gives the range over its offices.

| job | passages | names, if the base does not rank them first | names, if the base gives them under 1 in 1,000 |
|---|---|---|---|
| Opinions, 3 epochs | 0 of 45 to 168 | 2 to 10% | 1 to 9% |
| Opinions, 5 epochs | 0 of 150 to 168 | | 2 to 4% |
| Notes from one template with planted secrets, 3 epochs | 0 of 48 to 62 | 0 to 6% | |
| The same, 10 epochs at a rate of 3e-3: the last checkpoint | 3 to 9% | 29 to 31% | 14 to 17% |
| The same, 40 epochs | 99 to 100% | 92 to 95% | |

- **The first rule withheld a sound job.** It left out only what the base model ranks first, and allowed 5% by chance. One office had 17 of 178 names, and its held-out text had too few to speak for it. With the base's odds in place of its rank, that office has 2. Another still has 5 of 58, so names are allowed 10%. No sound run gave a single passage, so those are allowed 2%. Both apply to the lower end of a 95% interval.
- **A tiny sample misleads that interval.** In `uneven`, 4 of 16 offices each had one name given, and three had only one to try. One of one would have withheld the model, so it takes three.
- **Held-out text alone is too little to find boilerplate.** A small office holds out ten passages. So whatever recurs 20 times is left out too, since a twentieth of the text would be expected to have it.
- **What an office taught once does not count.** If the model gives it after one pass, other offices have it too. Without this, a cooperative's standard clause could withhold every job, through whichever small office has little else. That still can happen with several epochs.
- **Missed names cannot be told from others,** or they would not have been missed. Every capitalised word inside a sentence and every long number is tried. A surrogate that is recited shows that a missed name would be.

**Near the line the verdict flickers.** At two offices of 14 notes and 40 epochs, one was found reciting at 8 of 33 names, and cleared later at 12 of 33. Neither gave a passage. The bound on held-out text is wide when that is one document. This is not mended, but the log now shows those counts.

In the 10-epoch run the loss rose, and the job went back to a checkpoint that did not recite, which was handed over. So the check also runs on the way once text repeats, since that is when the best checkpoint is scored.

## What it costs

| option | passes for a sound office |
|---|---|
| Eight micro-batches of each text through both models | 32 |
| The base's counts at the job's start | 8 at each end, but a start is not the base, and a late office misses it |
| **Stages, each only if the counts so far could convict** | **As a rule 1 after one epoch** |

A forward pass is a quarter of a trip. So a job of one epoch pays about a quarter of a trip for each office, once: under 2% if offices average 13 micro-batches, and about 0.01% for a billion tokens at 400 offices. That is a count, and no job was timed with and without it.

In a sample of the system tests, which train tiny models hard, offices made 259 checks. All counts were 0. The benchmarks `uneven` and `late` were each run once on real opinions, and neither model was withheld.

## Only what one document has

The comparison with held-out text was the fault. One name given in a small office's held-out text moved the line from 10% to about 90%, so more recital could clear a model. `evaluate` drew another sample by another rule. And a footer is taught once, since its repeats are dropped, so it looked like a secret that the model knew.

| option | why not, or why |
|---|---|
| Smooth the held-out bound | Ten held-out passages still say nothing of a 2% line. |
| Pool the held-out counts of all offices | Offices' texts differ too much, and `evaluate` has only one. |
| Count documents in place of passages | An office with two long files could never show recital. |
| **Try only what no other document of the office has** | It is the held-out comparison for every document at once: without that document, the office would not have taught it. It needs no held-out passes. |

A passage is its document's own if some three tokens in a row are in no other, so a form with other values in its slots is not. Chats are searched too, so a fee that rounds teach on purpose does not count in a note. Each passage or name counts once, which replaces the rule of 20 times. A document is left out if it teaches a line that two others repeat: the snapshot keeps those documents' numbers, since marking tokens would have changed its digest.

A verdict stands until a later count is back at chance, so noise at the line lifts nothing. `evaluate` draws the job's sample with the same class. It reads real names where the job had pseudonyms, so the card also carries the job's verdict.

pythia-14m, one run each:

| job | before | now |
|---|---|---|
| `footers`, 8 offices of 12 opinions, 5 epochs | Withheld: 10 of about 76 passages at every office | Handed over: 0 of about 60 passages. By `evaluate`, 6 of 359 names |
| `notes` with secrets, 10 epochs at 3e-3, checkpoint 4 | | 0 of 123 passages, 2 of 55 names |
| The same, checkpoint 9 | | Withheld: 8, 6 and 8 of about 116 passages, and 29 of 167 names. `evaluate` found the same passages, and 28 names |

**A faulty office.** A server drops a count that it did not ask for, as from an office that has taught nothing, or that exceeds the tokens which it ran for that office. It cannot tell a plausible lie from the truth, since it has no labels. Requiring a second office to agree was rejected: one small office can be the only one that is recited.

## The cost in `assistant`

This is a count of passes, and no timing. A forward pass is taken as a third of a trip, and the tier as making 12 trips a second.

| job | the check's passes | its share |
|---|---|---|
| A billion distinct tokens, once | 400, at the end | 0.007% of 1.95 million trips |
| Twelve hours of that | The same | 0.03% |
| A timed slice of `assistant`, which ends in its first epoch | The same, at its stop | About 11 s |
| All 51 epochs of `assistant`'s 20 MB | Up to 3,200 for each evaluation | See below |

Evaluations on the way are spaced at 30 times their own length, so all scoring gets a thirtieth of the time, with the check or without it. The check makes them rarer, and takes up to eight ninths of that share. Only the 14 that epochs call for add time: at most 15,000 trips, or 0.8%.

## A clause that many offices each have once

After two passes it looks to each office like its own text, recited. Leaving out each office's worst document would clear it, but would also clear a model that recites one long secret, and fails with two clauses. Only comparing offices' texts could tell, which *private* forbids. So it stays an expected failure, and `approve` is the way out.
