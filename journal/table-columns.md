# A cell is under its own heading, or under none

**Problem.** A PDF's table kept its spaces whenever any cell was in doubt, or a tab might hide a number from the pseudonyms, so a debit read like a credit. A merged cell in other formats moved under the next heading.
See [empty cells](bug-pdf-empty-cells.md) and [merged cells](bug-merged-cells-hide-labels.md).

**Design.** A cell under no single heading gets a column with no heading, and its page or table is named. The pseudonyms' patterns cross tabs, so the readers no longer import them, and an import rule keeps it so.
`tests/records/test_random_tables.py` tests it on 360 seeded tables.

**What failed.** The first version passed those tests, and spoilt three real manuals of 9,600 lines.

| Version | Lines with tabs |
|---|---|
| 0.2.0 | 6 |
| Any row may be the headings, and a wide cell does not end a table | 1,276, and some changed their words' order |
| The same, but three headings are needed | 1,263 |
| The same, but the first heading must be a word | 1,252 |
| No heading has a row of dots or a broken word, and no cell moves left of the one before | 185 |
| And the rest of a broken word is no row | 177 |

The guess that headings with numbers were to blame was wrong: it was the lists of contents. What remains is mostly real columns, and some loosely justified prose, where only white space changes and the page is named.

LibreOffice printed 18 tables, with each of three alignments for the headings and for the sums. No sum stood under a wrong heading. In 10 every sum had its own. In the other 8 some had none, and the page was named: their headings were centred or set right, unlike their sums.

**Not chosen.** Matching columns to headings by order whenever there are as many would mend those 8. But labels with no heading, with one empty column, have the same shape, and every sum would then move in silence.

## Rules and justified lines

Chromium and LibreOffice printed 18 ruled tables in nine alignments, and court opinions justified in one to three columns.

| Version | Tables exactly right | Lines of prose with tabs |
|---|---|---|
| 0.2.0 | 6 | 38 |
| A column with no heading | 6 | 1,287 |
| A cell reaches to the upright rules beside it (left), and a line spread evenly to the width of prose near it is one cell (right) | 17 | 33 |
| And letters that touch are one word, whatever PDFium says | 18 | 33 |

The last table read "1 2 0.0 0", also in 0.2.0. On a short page of wide rows that is drawn letter by letter, PDFium makes up a line break after nearly every letter.

Without rules, cells that only a space's width parts are still one cell.
