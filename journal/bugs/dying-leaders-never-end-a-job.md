# Leaders that kept dying never ended a job

**Found by** a [fault run](../failover.md) whose leader was killed every 50 s. All its work was saved, and its last scoring never ended.

**Cause.** Scores have since been kept as they come. But while most offices were away, each new leader began the minute's wait for them again. In the simulator, such a job had not ended after 600 s.

**Fix.** The time waited is committed with the scores, every 5 s. Each leader still gives offices 15 s to find it.

**Still open.** No leader ends the job if it lives for less than that, or for less than one office needs for its score. Ending without those scores would withhold a sound model.

**Tests.** `test_leaders_that_keep_dying_share_one_wait_for_the_last_scores`. `test_a_job_ends_though_no_leader_outlives_one_offices_score` is expected to fail.
