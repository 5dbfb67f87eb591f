# Later births of a table or list were kept

**Found by** the independent retest of the offices. A PDF's table ended at a wrapped "since 03/03/2021", or at a row that a birth opens. A list lost its second birth before "was awarded" or "in Leeds". Beside a birth with a two-digit year, the ordinary date went too.

**Cause.** [The rules that spare ordinary dates](bug-dates-taken-for-births.md) were too wide, and short years were not compared with long ones.

**Fix.** A date after a preposition is passed over, and the table goes on. A date may open a row if a column follows the births'. A list ends only at "is the ... date", at a clause after a semicolon, or at a cell that a cell of words follows. Short years get a century for the comparison.

**Cost.** Doubt counts as a birth, so an ordinary date straight after a table, or after a birth and a comma, can go.

**Tests.** `tests/records/pseudonyms/test_births.py`. Its expected failure shows what is still open.
