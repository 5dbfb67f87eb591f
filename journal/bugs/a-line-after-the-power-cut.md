# A test's power cut let one more line through

**Showed as** `audit` reporting that a server gave a gradient to a version and logged none, in one of three runs of the survivors' tests side by side.

**Cause.** The test cuts a dying server's log back to its last sync, and then kills it. Since merges have their own thread, the step's thread can log between the two.
That log had the `step` of version 13 straight after the lines of its start. No power cut leaves that, and the version was never saved.

**Fix.** The test takes the log's lock before it cuts. Its deaths, job and assertions are the same.
