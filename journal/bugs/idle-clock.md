# `max_seconds` ran while no office was there

**Found by** the first independent tests of whole jobs.

**Cause and fix.** The clock ran from a generation's start. It now runs only while an office is connected: see [absent offices](../absent-offices.md).

**Tests.** `test_max_seconds_stands_still_while_no_office_is_there`. In the first case the only office left after 5 s, and 75 s later the job still counted 5.

**Cost.** None.
