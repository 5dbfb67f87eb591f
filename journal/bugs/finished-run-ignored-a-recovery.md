# After `recover --checkpoint`, a finished run still called itself complete

**Found by** the review of the known bugs. `run` trained nothing, and `status` named checkpoint 14 while `export` gave 10.

**Cause.** Both believed the files of the last ending: `summary.json`, and the leader's status.

**Fix.** They believe an ending only while the commit record has the same one.

**Tests.** `tests/system/test_system_recovered_run.py`.

**Cost.** `status` of a finished run opens its registry.
