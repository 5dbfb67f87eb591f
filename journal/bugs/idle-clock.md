# `max_seconds` ran while no office was there

**Found by** the first independent tests of whole jobs.

**Cause and fix.** The clock ran from a generation's start. It now runs only while an office is connected: see [absent offices](../absent-offices.md).

**Tests.** `test_max_seconds_stands_still_while_no_office_is_there`. In the first case the only office left after 5 s, and 75 s later the job still counted 5.

**Cost.** None.

## One office that is always on

**Found by** reading the code, and shown in the simulator. Two large offices were off for a night and a tiny one stayed connected. The job reached its limit with 246 steps, against 1,807 with no night.

**What failed.** Stopping the clock while the connected offices have under a sixteenth of the text. In the limit's last fifth nothing is kept back, so the independent retest saw a tiny office train on without end, and the model was withheld. It was undone.

**Fix.** The clock stops for such offices only while a reserve is kept. They cannot train on then, so nothing is learnt off the clock.

**Not chosen.** Stopping it whenever nobody trains. The reserve shrinks only as the clock runs, so any long absence would make a job wait a grace past its limit.

**Cost.** If nearly all of the text never returns, the job waits for its grace or a `dismiss`, as it does with no office connected.

**Left.** A night still spends the limit's last fifth, and all of it if those that stay have a sixteenth of the text.

**Test.** `tests/protocol/test_limit_at_night.py`.
