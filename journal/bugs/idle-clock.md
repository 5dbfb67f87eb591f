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

## Any offices that stay on

That left the whole limit to offices with a sixteenth of the text or more. With 1,400 of 21,400 micro-batches, one spent all of it in a simulated night. `max_tokens` went the same way.

**Fix.** While half of the text is awaited, the rest keep a reserve of their share of the limit, by the rule that they have for their text: half as much as the absent have left of theirs. Then nobody trains, and the clock stands. That replaces the clock's rule for a sixteenth.

**Not chosen.** Charging time by the share of the text that is present. Offices would then train off the clock, and a job of two shifts would train for twice its `max_seconds`.

**What failed.**

- A group that had used its share could not teach again after the other's turn, so a model was left in doubt that used to be cleared. It may now go on until it has.
- A hold that began as the absence was noticed kept that turn off the record, and so did the trips in flight. Both are now counted.
- The list of the awaited is up to a second old, so it held offices that had just come.

**Cost.** A job with a limit now waits for half of its text, up to the grace, as one without does. `dismiss` ends that.

**Left.** A night still spends a limit's last fifth, which is too little to wait for. Offices that have never come have no share, since their text is unknown.

**Test.** `tests/protocol/test_limit_at_night.py`.
