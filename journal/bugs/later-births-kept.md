# Later births of a table or list were kept

**Found by** the independent retest of the offices. A PDF's table ended at a wrapped "since 03/03/2021", or at a row that a birth opens. A list lost its second birth before "was awarded" or "in Leeds". Beside a birth with a two-digit year, the ordinary date went too.

**Cause.** [The rules that spare ordinary dates](dates-taken-for-births.md) were too wide, and short years were not compared with long ones.

**Fix.** A date after a preposition is passed over, and the table goes on. A date may open a row if a column follows the births'. A list ends only at "is the ... date", at a clause after a semicolon, or at a cell that a cell of words follows. Short years get a century for the comparison.

**Cost.** Doubt counts as a birth, so an ordinary date straight after a table, or after a birth and a comma, can go.

**Tests.** `tests/records/pseudonyms/test_births.py`.

**Second fix.** A second birth still stayed after "in Leeds and", after a semicolon and before words, and in a cell before a cell of words. The rules for the last two are undone, and a place of up to four words may stand before "and". Nothing changed in TAB's 144 cases or in 356 opinions. Test: `test_a_second_birth_that_looks_like_an_entry_of_its_own_goes`.

**Its cost, still open.** "DOB 04/05/1980; 09/06/2022 client rang" has the very shape of "DOB 04/05/2010; 09/06/2012 both at school", and loses its second date again. A lost date is better than a birth that stays: `test_an_entry_of_its_own_straight_after_a_birth_keeps_its_date`.
