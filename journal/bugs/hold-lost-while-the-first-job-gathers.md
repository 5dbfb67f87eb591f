# A recovery lifted a hold that was set while the first job gathered

**Found by** the independent test of the operator's tools. A server's folder was copied, `clients.fetch = "approved"` was set, and etcd was lost. After `recover` from the copy, `fetch` needed no approval, though the running server had known of the hold.

**Cause.** Before its first generation, the first job has the position of an empty registry. So the server gave no word, and `recover` read only words with a higher position.

**Fix.** A server also gives its word when the registry has no job, and `recover` takes holds from every word.

**Test.** `test_a_hold_that_is_set_while_the_first_job_gathers_outlives_the_registry`.

**Cost.** None.
