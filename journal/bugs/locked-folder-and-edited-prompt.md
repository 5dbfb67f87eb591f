# A move into a locked folder went unseen, and a mended prompt took all chats out of the job

**Found by** the independent test of offices.

**The locked folder.** An excluded folder that the client may not list counted as empty, so files that were moved there were still sent. It now counts as one closed file with the folder's own time. A move into a sub-folder of it does not change that time, and is still taken for a deletion. Doubting every deletion beside such a folder was rejected by reasoning: each would begin a new session, and spend one of 500 rereads. Test: `test_a_move_into_an_excluded_folder_that_cannot_be_listed_withdraws`.

**The prompt.** An edited chat is erased, and its unchanged answers wait for the next job, so that none is learnt twice. Mending one word of a system prompt did that to all of an office's facts. Chats on which the office insists may be repeated anyway, so they no longer wait. Others still do, and are counted as not judged. Test: `test_vouched_chats_stay_in_the_job_when_their_system_prompt_is_mended`.

**The page** forgot a withdrawn model at a restart. It now leaves `job-N.withdrawn` beside that folder.
