# A stop that could not be saved yet spent `max_seconds`

**Found by** the third independent test of the core. With one of three servers down, a stop waited 70 s for its copies. The job then ended at its limit of 60 s, having trained for 13, and `resume` added nothing.

**Cause.** The job's clock ran while any office was connected, whether or not it could train.

**Fix.** The clock and absent offices' grace stand still once a stop or a regrouping has drained its trips.

**Test.** `test_a_stop_that_waits_for_its_save_spends_neither_the_limit_nor_a_grace`. The first case now ends as stopped, and the resume trains the rest, in one run.

**Cost.** None.
