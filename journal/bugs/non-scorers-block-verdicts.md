# Absent offices with no held-out text blocked every verdict

**Found by** the third independent test of the core. Three offices of five were too small to hold anything out, and two of those were dismissed. Both scorers found the extended job 3 nats worse, yet it ran to its end and exported 6.23.

**Cause.** The leader knew who holds nothing out only from connections in its own generation. After a resume the rest were voters that never vote.

**Fix.** The history records them when they come.

**Test.** `test_offices_that_hold_nothing_out_have_no_say_while_they_are_away`. The first case now ends as diverged and exports 3.24, in one run.

**Cost.** Their names in `record.json`. A job that an earlier version began learns them as they next connect.
