# A `recover` that was cut short and run again put the job's settings back

**Found by** the third independent test of the operator's tools. A finished model had been held back with `clients.fetch = "approved"`. etcd was lost, and `recover` was killed between two of its writes. After a second run, `fetch` gave the model with no approval.

**Cause.** In an empty registry the job is written last, so that servers wait. The second run found the first one's commit record, which matched no folder's, and took the settings from the checkpoint.

**Fix.** The settings are stored under `pending-job` before the commit record, and a second run takes them from there. Matching folders by position was rejected: it would still lose what only a running server had told the first run.

**Test.** `test_a_recovery_that_is_cut_short_and_run_again_keeps_the_jobs_settings` cuts it at every write.

**Cost.** One more key, until `recover` ends.
