# PDFs lost clause numbers and sums

**Found by** the independent test of an office's files. Twelve clauses of one line lost their numbers, and three bills lost the line "Amount now due", with no report.

**Cause.** Evenly spaced numbers in a margin were taken for line numbers. A line at the top of each page counted as a running header whatever its digits.

**Fix.** Numbers of which nearly each starts a whole sentence stay, unless the lines are a transcript's. A header recurs only if each of its numbers is constant or counts the pages.

**Tests.** The last two in `tests/records/test_shown_text.py`. The first case holds.

**Cost.** A running header whose section number changes on almost every page is learnt. The opinions of `readers.md` were not scored again.

**Retest.** Clauses of two lines, questions and clauses that begin "A" still lost their numbers, and headings of consecutive days were taken for a count of pages. A capital now makes a clause, "A" is an answer only on a page with a "Q", and dates never count pages. No rule of places is proof, so the report now names a file that lost line numbers, or any margin line but a page's own number. That names most PDFs with a header. The tests are in `test_dropped_or_named.py`, and the retest's case holds.

The opinions and tables of `readers.md` are not in the repository and could not be scored again, so their figures for accuracy were taken out of `docs/formats.md`.
