# Births stayed under "Children Born Of The Marriage"

**Found by** the independent test of the offices. Every child's birth but the first was taught there, and all under "Name DOB To Reside With". In wrapped prose after a table, each line's second date was replaced.

**Cause.** [Two](dates-taken-for-births.md) [earlier](later-births-kept.md) fixes: "of", "to" and "during" ended a heading, and only a line's first date was spared after a preposition.

**Fix.** Such a heading counts again, for rows that open with a capital.

**Tests.** New cases of `test_every_row_of_a_table_loses_its_date_of_birth`.

**Still open.** A chronology straight after a table has the shape of rows whose first cells are empty. Sparing it is the rule that leaked births before: `test_a_chronology_straight_after_a_table_of_births_keeps_its_dates`. Likewise "BILL Smith" has the shape of "PRICE Ann": `test_a_given_name_in_capitals_makes_no_family`.

**Regressions,** found by the independent retest of the readers. Sparing every date after a preposition kept the second birth in "sons of 14/07/2012 and 15/08/2014", so that is undone: `test_a_birth_after_another_date_and_a_preposition_goes`. `test_wrapped_prose_straight_after_a_table_of_births_keeps_its_dates` is expected to fail.
Ordinary dates straight under such a heading are replaced too. That is left, since the old fault was a leak.
