# A bundle's page numbers, some "wrote:" lines and Word's balloons were learnt

**Found by** the review of what 0.3.0 admits. Release 0.2.0 dropped the footer "Bundle 2001" and "On 03/05/2021 10:30, orla venn wrote:". The balloons were a lead from the independent test of an office's files.

**Cause.** [One answer for each shape](../one-answer-for-each-shape.md) took the first for a year and the second for prose. A balloon was read as a column.

**Fix.**
- A margin line that the PDF marks as an artifact may count pages with any of its numbers. So may a number after a court's word for a bundle or a record.
- After a full date and a time, words in lower case are a name if each is a usual name or hardly English.
- A pane on the right goes if it opens with a balloon's label, has smaller letters, and no word reaches into it. No copy of Word was at hand, so the test's page is drawn by hand.

**Tests.** `tests/records/test_learnt_by_mistake.py`. Three cases that asked for these lines to stay now ask for them to go, or use other words.

**Cost.** A misspelt or very rare word after a date, a time and a name passes for part of the name.
