# `max_seconds` ran while no office was there

**Found by** the first independent tests of whole jobs.

**Cause and fix.** The clock ran from a generation's start. It now runs only while an office is connected: see [absent offices](../absent-offices.md).

**Tests.** `test_max_seconds_stands_still_while_no_office_is_there`. In the first case the only office left after 5 s, and 75 s later the job still counted 5.

**Cost.** None.

## One office that is always on

**Found by** reading the code, and shown in the simulator. Two large offices were off for a night and a tiny one stayed connected. The job reached its limit with 246 steps, against 1,807 with no night.

**Fix.** The clock also stands while the connected offices have under a sixteenth of the text, which is when they wait for the rest anyway.

**Not chosen.** Stopping it whenever nobody trains. A job whose offices had all finished but one would then wait a grace past its limit.

**Cost.** If nearly all of the text never returns, such a job waits for its grace, as it does with nobody there. An office with more than a sixteenth still spends the night.

**Test.** `tests/protocol/test_limit_at_night.py`.
