# The search for names went on outside an office's hours

**Found by** the independent test of an office's files: 44 s of processor time in the 45 s after the hours had ended, with 24 minutes to go.

**Cause.** Only a training session looked at the hours.

**Fix.** The search is broken off when they end, and goes on from its kept tags when they begin. Pausing it in place was rejected: it would hold the detector's memory all day, and the lock that `check` needs. The first reading of the files still happens at the start, [whatever the hour](wrong-files.md).

**Test.** `tests/client/test_hours_end.py`. The first case holds.

**Cost.** The detector is loaded again each night.
