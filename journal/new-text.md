# A job of new text

**The problem.** A job that went on from last quarter's model taught each whole folder again: 79% of a second job's tokens were repeats. Leaving text out is safe only if the model really has it.
An office's snapshots do not show that. Their job may have stopped, diverged, or be no ancestor of this model.

**The rule** (`records/learnt.py`, `operator/lineage.py`). The checkpoint's ledger is the evidence. An export lists each office's saved steps, the next job carries that list, and each office is told its own row.
Its manifest turns the steps into lines and answers, and has those that its own starting model had learnt. An office that saved nothing keeps its earlier row. Any doubt teaches the text.

| what counts as learnt | why not |
|---|---|
| All in the office's earlier snapshots | Wrong after a stop, and for an older checkpoint or another lineage. Not built. |
| A row for every office and ancestor | The job is one value in etcd, and would grow by about 60 bytes an office each quarter. Not built. |
| Whole documents | Steps are shuffled, so a job that stopped half way has saved 3% of its five-sequence documents, by arithmetic. It remains for manifests of 0.2.0, which do not count line breaks. |
| Any manifest with the snapshot's digest | Two jobs of one folder have one digest, but other ancestors. So a row also names its job's starting model. |
| All epochs | An office sends its first epoch first, so later ones add next to nothing. |

A line counts only if all of it was saved. Of 300 opinions in 1,535 steps, a job with 50%, 90% and 100% saved left 980, 245 and 0 steps.

**Held-out text is chosen first,** from the whole folder. It was never learnt, so it would otherwise be most of what is new in an unchanged folder, and be taught.
In a first real run, two of three offices lost their vote: a stock sentence was known as one only if this job taught it. `Contents.common` now keeps those.

**An office with nothing new** joins with no steps, and scores. One token step would make the job wait for it, and declining would lose its vote. A first draft hung when no office had a step, since no checkpoint came to record their accounts.

## The share of replay

`benchmarks/studies/quarters.py`: three local runs in a row of pythia-14m, at defaults, with two offices and 100 documents of up to 4,000 characters a quarter. Stock transformers scores 24 documents of the first quarter's folders, and 24 like them that no job saw.
The table has the share of their gain after the first job that is left after the third. "Alike" is US opinions of three periods (gains of 0.37 and 0.12 nats). "Apart" has European judgments as its first quarter (1.59 and 1.33). One seed, or two where two are shown.

| replay | steps of jobs 2 and 3 | alike: in the folders | unseen | apart: in the folders | unseen |
|---|---|---|---|---|---|
| 0 | 310 | 50% | 88% | 4% | -1% |
| 0.1 | 340 | | | 54% | 59% |
| 0.25 | 388 | 64% | 107% | 71% | 76% |
| 0.5 | 468 | 89% | 120% | 89%, 88% | 88%, 88% |
| **0.75** | 547 | 108% | 145% | 97%, 100% | 96%, 97% |
| `"all"` | 779 alike, 723 apart | 149% | 170% | 116% | 108% |

The guess was 0.25, which was far too little. 0.75 is the least of these that keeps 90% in every column. The newest quarter's gain on unseen text was then 0.169 and 0.115, against 0.181 and 0.117 with `"all"`.

So a job costs 1.75 times what is new. That saves little in the second quarter, and 56% in the fourth, by arithmetic. Not measured: more quarters, in which each old one is replayed less; larger models; chats; and an office that has nothing new, and so replays nothing.

## The least replay

A share of nothing [lost a quiet office's answers](bugs/new-text-forgot-a-quiet-office.md). So by default an office replays a quarter of its old text, and at least 64 excerpts' worth, since [a small office needs about that many steps](bugs/small-office-reaches-few-steps.md).
Prose and answers are drawn apart, so a few hundred answers among much prose are all taught again. The quarter is what 0.75 gives an evenly growing office in its fourth quarter. Neither figure was tuned. The quarter alone also kept 72 of 72 fees in that case, where each fee has 150 chats. An answer that is given once and not drawn was not measured.

## Text that is changed back

What was learnt first only grew from job to job. So a fee that went from one figure to another and back was left out of the third job, and the model had last been taught the wrong one. Now each reading keeps only what the folder still holds. A file that is away for one job is therefore taught again, which errs on the safe side, and the record no longer outgrows the folder.
