# Preparation time against 0.2.0

## The question

Tables are now searched for numbers in three orders, and each answer is laid out after its own prompt. Had that made preparing slow, or worse than linear?

## Method

`open_snapshot` ran on one core with the built-in model's tokenizer, and a regular expression in place of the neural detector.
Both versions ran at the same time on five busy cores. Each figure is one run, in seconds of processor time. Repeats of one case differed by up to 35%.
The prose is 60 US Supreme Court opinions (CourtListener). All else is generated.

| Input | 0.2.0 | Now |
|---|---|---|
| Prose, 778 KB | 7.9 | 8.5 |
| 500 and 5,000 chats of two exchanges; the first includes some imports | 4.7, 28.0 | 5.2, 37.4 |
| CSV of 500 and 5,000 questions | 1.3, 10.8 | 1.7, 15.8 |
| CSV of 500, 5,000 and 50,000 notes | 0.8, 5.7, 52.3 | 0.9, 6.6, 57.6 |
| One table of names, births and numbers, with as many rows | 0.6, 5.8, 48.4 | 1.2, 10.7, 82.1 |

All of it is linear. So is a reread after one row is deleted, with names kept: 9.4 s for the 50,000 notes, against 9.0 s.
Tables of 50,000 rows in HTML, RTF and XLSX are read in 13, 8 and 17 s by the clock, against 12, 6 and 16 s, and give the same text.

## What failed

A profile of the table gave a fifth of its time to two loops over characters in `shapes.py`. Skipping spans that are already taken, and marking claims with
`bytes.replace`, gained nothing without the profiler: 8.3 to 10.2 s in four runs, against 7.9 to 10.2 s. So that was left out.
The rest is the three passes of the patterns, which find numbers that one pass missed.

## A long DOCX file was quadratic

This was so in 0.2.0 too. To find the colour behind a paragraph, the reader asked each element around it for its shading. A search passes over all of that
element's children, so each cell cost as much as its table had rows. The latest searches are now remembered.

| Rows, of six cells | Seconds before | After |
|---|---|---|
| 500 | 0.7 | 1.1 |
| 5,000 | 8.7 | 4.4 |
| 50,000 | Stopped after more than 280 | 30.2 |

The text is the same as before, and for the longest the same as from HTML.

## Using all of a box's cores

The largest office needed 4.2 hours for 250 MB, on 2.7 of its four cores. It [trains on the parts that are ready](training-on-parts.md), so that bounds the job only if its text is needed sooner.
The detector's products are near their ceiling, and its tags may not change. So the waits were what was left.

- A window went through 12 layers in about 200 calls, each of which queued for the interpreter. It is now one call.
- The rules that replace a part's names are Python on one core, about 13 s a megabyte, while the others stood idle. Those now search the next part meanwhile. They do not during the first part, after which the office times its box.

A thread that read the next part by itself was rejected: Windows has no read that leaves a file's position alone.

`benchmarks.pseudonyms.preparation` on three shared cores, with 1.5 MB of opinions and a first part of 150 kB, in turn: 0.0158 and 0.0157 MB/s before, 0.0189 and 0.0183 after, with the same snapshot. That is 1.18 times, and **misses the 0.04 that was the target**.
The two changes were not timed apart. The detector's products are over half of what is left, so more needs fewer of them, and so other tags.
