# The size of the source

The aim was that the source, outside the new features of 0.5.0, be smaller than 0.4.0's. **It is
missed, by 6,088 lines.**

## The count

These are the lines of `src/**/*.py`. The simulator only moved out of the wheel, so its 4,172 lines
are left out of both sides. Each commit since e79c7379 is given, by its subject, to one row, with the
net lines of `git log --no-merges --no-renames --numstat`. So code that moved counts for nothing. The
rows were chosen by a model, and a commit that does two things is all in one.

| | lines |
|---|---|
| Release 0.4.0 | 74,448 |
| Commit 6d01629b | 88,548 |
| Of those, new features | 8,012 |
| The rest | 80,536 |

| new feature | lines |
|---|---|
| Offices' checks of their answers, rounds and lessons | 1,952 |
| The office's page | 1,508 |
| Windows: `host/`, and uploads over many connections | 1,438 |
| The check of recital, and removing an office | 1,056 |
| Learning from feedback | 785 |
| A derived rank that can widen, and a plan's needs | 557 |
| A GPU's lane in a process of its own | 478 |
| `--keep-words` and `--skip-doubtful` | 238 |

| the rest's growth | lines |
|---|---|
| Refactors: named states, the worker, the step's length, `job/`, `records/` | 1,685 |
| Readers and pseudonyms: chats' ratings and sources, tables' cells | 1,131 |
| A slow etcd, revocations, and salvage beside the training | 945 |
| Speed | 764 |
| Anchors that keep K, and a merge's cover | 694 |
| Starting adapters, checked exports, and errors in job files | 555 |
| Commits of under eight lines | 173 |
| Deletions: peers older than 0.4.0, and a list that was written twice | -165 |
| Made while merging | 306 |

A fix counts as no feature, however large. Most refactors only added lines: a step that gets a name
also gets a signature and a blank line, and a state gets its reason. Shortness and
[plainness](named-states.md) pulled against each other, and plainness was chosen.

## What was tried

| search | found |
|---|---|
| `vulture`, at 60% | About 50 names. Only `server_step`, `shared_step` and `main_unscreened` have no use in the product, and tests or benchmarks call those. The rest are read by templates, libraries or peers. |
| Every attribute that mypy's types show is never read | Nothing more |
| Parameters that no caller in the product gives | Five, of a line each |
| Repeated runs of six lines | 46 pairs. Of the 25 longest, nearly all are lists of imports, arguments or fields. |
| Functions that call mostly the same names | Four helpers for "a, b and 3 more", now one, and three of two lines for a file's digest |
| Code for peers older than 0.4.0 | 122 lines, now gone. Every other mention of those releases reads what they stored. |
| Reading 17 files of plumbing, 1,900 lines, for a library's call | The live page could use werkzeug, for about 20 lines. The process pool, the fork server, the audit's spool and the SQL keeper each do what the library would not. |
| Coverage of the whole suite | Not run. It would take half an hour of eight cores. |

## What stands in the way

There is next to no dead or repeated code, so only behaviour can go. These are the candidates.

| candidate | lines | what would be lost |
|---|---|---|
| Migrations of stored data | about 650 | Checkpoints and snapshots of 0.1.0 to 0.3.0 |
| Telling a move from a save | about 450 | The documented rule for a file that is moved into an excluded folder |
| The rules of turns | about 550 | The only verdict on offices of prose that work in shifts, since they have no answers to count |
| `formats/doc.py` | 302 | DOC files, unless LibreOffice is required |
| `records/dealt_files.py` | 224 | Exclusions in a dealt corpus, which 0.4.0 documents |
| `leader/weighting.py`, and the sketches | about 100 | Offices' weights under a limit. No run has shown that they can go. |

Together they are about 2,300 lines, well under the gap. The readers and pseudonyms are 11,000 lines,
and are the only part that is large enough. No library matched them: see [readers](readers.md).
