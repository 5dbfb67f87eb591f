# Plain use was taken for two shifts

Found by the independent test of a year's use. An office with nothing new, a late consent or a rolling restart made a job wait for finished offices, or withhold its model.

**Cause.** Thresholds guessed each office's shift, and two shifts had to score a balance before the job could end.

**Fix.** There are [no shifts and no balance](../crew.md). A complete job is in doubt only after a turn without anchors. Its ending waits only if offices really took turns, for their scores.

**Tests.** In `tests/protocol/test_crew.py`, those of an office with nothing to teach, a rolling restart, a finished group and a third group.
