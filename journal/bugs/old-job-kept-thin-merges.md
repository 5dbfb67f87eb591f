# A job that 0.4.0 began kept merges that show text

**Found by** the review of the known issues. At a deep cut, such a job's merges stayed small enough to [read passages from](../merge-cover.md), for as long as it ran.

**Cause.** `model.cover` was derived only as a job began, and only if every node could read that key.

**Fix.** A leader gives a job that has none the cover that a new one would get, before it opens a generation, once the upgrade is finished. That end already makes the tier regroup. It needs only the model's shape, so it also serves jobs of earlier releases. A cover that is set still cannot change.

**Tests.** `tests/server/test_late_cover.py`. `test_last_release.py` finds the cover in the last checkpoint of a live upgrade.

**Cost.** Such a job's offices' layers step less often from then on, and at a deep cut far less. That loss was not measured. Merges from before the upgrade's end cannot be called back.
