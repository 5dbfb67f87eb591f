# A new system prompt made taught chats look new to the next job

**Found by** the independent retest of the model. One word of the system prompt changed between two jobs. The second was scored on chats that the first had learnt, reported a rise from 3.597 to 3.750, and in another run ended as diverged.

**Cause.** An answer's piece stands for every message before it, and `records/earlier_jobs.py` compared only pieces.

**Fix.** It also asks `EditedChats`, by which a reread knows an edited chat. An exchange that many chats share still proves nothing.

**Afterwards.** In one run the job completed. All its held-out chats had been taught, so it ended as [unchecked](next-job-had-no-score.md).

**Tests.** `test_a_small_edit_does_not_make_taught_text_new` and `test_a_common_exchange_does_not_make_new_chats_taught`.
