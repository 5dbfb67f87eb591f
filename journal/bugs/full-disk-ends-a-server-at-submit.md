# A server with a full disk exited at a `submit`, with its copies of earlier jobs

**Found by** the third independent test of the operator's tools. The new job had a `start_from`. The server exited 1, and the last job's model was a copy short.

**Cause.** It could not store the adapter, and that error ended the process.

**Fix.** It stays up and tries again each second. Its log and `status` give the reason.

**Test.** `test_a_server_with_no_room_for_a_jobs_model_stays_up_and_says_so`.

**Cost.** None.
