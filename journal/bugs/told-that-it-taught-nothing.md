# An office was told that it had taught nothing

**Found by** the independent test of the operator's tools, after an office's log was rotated from outside.

**Cause.** The client looked in its log for an applied step.

**Fix.** It also leaves the file `taught` in the job's folder, at the first save or ending after a result.

**Test.** The office's story in `test_office_commands.py` empties the log.
