# Births stayed under "Children Born Of The Marriage"

**Found by** the independent test of the offices. Every child's birth but the first was taught there, and all under "Name DOB To Reside With". In wrapped prose after a table, each line's second date was replaced.

**Cause.** [Two](bug-dates-taken-for-births.md) [earlier](bug-later-births-kept.md) fixes: "of", "to" and "during" ended a heading, and only a line's first date was spared after a preposition.

**Fix.** Such a heading counts again, for rows that open with a capital. If a preposition leads to a line's first date, others that one leads to stay too.

**Tests.** New cases of `test_every_row_of_a_table_loses_its_date_of_birth`.

**Still open.** A chronology straight after a table has the shape of rows whose first cells are empty. Sparing it is the rule that leaked births before: `test_a_chronology_straight_after_a_table_of_births_keeps_its_dates`. Likewise "BILL Smith" has the shape of "PRICE Ann": `test_a_given_name_in_capitals_makes_no_family`.
