# `compare` missed a signal that came as a mode ended

**Found by** the independent retest of the fixes to exports and local runs. After SIGTERM at the end of sync, it ran all of async and exited 0.

**Cause.** The run put the signal off and ended as complete, and the comparison looked only at that ending.

**Fix.** The comparison gives each run its `StopRequest`, and stops if that has had a signal.

**Test.** `test_a_signal_as_one_mode_ends_stops_the_comparison`. The first case now exits 2 after 3 s, and async does not start.

**Cost.** None.
