# An office's counter ignored merges and discards

**Found by** a run of the simulator, in which a gradient was applied after six changes with K = 5, and by a job's logs, in which a contribution was merged 559 versions late at a logged age of 5.

**Cause.** The release merged by the clock, and an office counted only its own steps. 0.2.0 [merges by versions](../merges.md), and bounds a contribution's age in merges.
But it held own steps and merges to K apart, so its copy could change 2K times under a trip, and discards were not counted at all.

**Fix.** One counter takes every change: an own step, a new shared block, and steps taken back. That alone would drop trips whenever the window is near K.
Own steps are provisional and short, so an office now leaves one out while a trip in flight has used a third of K. Merges already keep to the other two thirds. The gradient still joins the contribution.

**Tests.** `test_office_versions.py`. The simulator's office counts the changes for itself, in every seed.

**Afterwards.** In seven simulated jobs, with K from 1 to 32 and full windows, no office dropped a trip, and each job took as long as before.

**Cost.** An office with a wide window takes fewer steps of its own.
