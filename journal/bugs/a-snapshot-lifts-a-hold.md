# A snapshot lifted a hold that had been set while the job gathered

**Found by** the independent test of the operator's tools. `resume --set clients.fetch=approved` came after a snapshot, which was then restored. The server followed it and rewrote its record, and the model was fetched with no approval.

**Cause.** A resume moves no position, so the server saw nothing older in the snapshot.

**Fix.** At the same position of one job, a registry with an earlier `resume_asked_at` is outdated too. Each resume raises that date, whatever the clock says.

**Tests.** `test_a_server_does_not_follow_a_snapshot_that_lacks_only_a_resume` and the next.

**Cost.** Such a snapshot now needs a `recover`.
