# Offices that kept returning held up scores, a join and `stop`

**Found by** the independent test of the limits. With one of 21 offices back every 3 s, no checkpoint was scored and a mended server could not join. A `stop` ended only after the last absent office had come.

**Cause.** Each list was made anew from whoever was there. An arrival's count of answers began in the very poll in which the last one ended, so a commit never found the slot free. A join waited for that score. The last scoring began another round for each arrival.

**Fix.** [A scoring fixes its list](../phases.md). One that is due comes next after a count. Only an office that has missed the last scoring counts on arrival. No join waits for a score.

**Tests.** `test_offices_that_keep_returning_hold_up_neither_scores_nor_a_server` and `test_a_stop_ends_no_later_for_offices_that_keep_returning`.

**Cost.** An office that comes during the last scoring is named as unchecked, as it would be if it came a moment after.
