# PDFs lost clause numbers and sums

**Found by** the independent test of an office's files. Twelve clauses of one line lost their numbers, and three bills lost the line "Amount now due", with no report.

**Cause.** Evenly spaced numbers in a margin were taken for line numbers. A line at the top of each page counted as a running header whatever its digits.

**Fix.** Numbers of which nearly each starts a whole sentence stay, unless the lines are a transcript's. A header recurs only if each of its numbers is constant or counts the pages.

**Tests.** The last two in `tests/records/test_shown_text.py`. The first case holds.

**Cost.** A running header whose section number changes on almost every page is learnt. The opinions of `readers.md` were not scored again.
