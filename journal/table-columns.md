# A cell is under its own heading, or under none

**Problem.** A PDF's table kept its spaces whenever any cell was in doubt, or a tab might hide a number from the pseudonyms, so a debit read like a credit. A merged cell in other formats moved under the next heading.
See [empty cells](bugs/pdf-empty-cells.md) and [merged cells](bugs/merged-cells-hide-labels.md).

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

## Cells that nearly touch

In a ledger with no rules that Chromium printed, only a space's width parted a date from its description, and one sum from the next. None of its 14 rows read as its web page does.
But a file draws each cell by itself, so a cell is parted only between two commands.

| rule | result |
|---|---|
| Each piece lies under a heading of its own | The sums were right. A short description missed its centred heading, and stayed with its date. |
| **Or three rows start a piece at one edge, which no word crosses** | 12 of 14 rows are exact. |

**A wrong guess.** With that, the page was no longer named, yet a line of just two sums still ran together. Such a line is now a row too.
The other two rows have a cell of two lines, between which their date stands. No gutter lets that cell be read by itself, so the page is named.

**Headings too.** With no padding, a whole row of headings was one cell. So no table was found, and crosses in different columns read alike, unnamed: all of six tables that Chromium printed. A line now heads a table if all that is drawn below it lines up with its pieces, and all six are exact.
At first that made tables of justified prose on eight pages of a manual, so an inner column must line up too. A line that is drawn by one command may be either, and is named: that names 26 pages of five technical manuals, and none of 91 ordinary files.

**A slowdown that was noise.** Single runs had 91 ordinary files go from 2.0 s to 2.7 to 3.0 s with the rules for upright lines and justified text. Five alternating runs on three cores gave 2.4 to 3.1 s for 0.2.0,
2.2 to 2.8 s before those rules and 2.3 to 2.8 s after. Processor time in one process was 3.43 s before and 3.37 s after. PDFs take 94% of it, and no new function is among the profile's first ten.
