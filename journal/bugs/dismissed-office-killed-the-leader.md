# A dismissed office that came back in a round killed the leader

**Found by** the independent test of the core, in 0.5.0. An office that had been dismissed, and had come back, lost its connection for 2 s in a round. The leader exited with a `KeyError`.

**Cause.** Who is absent is counted once a second. In between, such an office was a pupil that is here, and also among those given up, whose sizes `RoundCrew.follow` did not read. The simulator never dismissed anybody.

**Fix.** It reads both. The kind is met by [a guard, and a simulator that mixes its features](../exceptions-in-the-rules.md).

**Test.** `test_a_dismissed_office_may_come_and_go_in_a_round`.

**Cost.** None.
