# A job might never end

**Found by** the first independent tests of whole jobs, and that of the operator's tools.

**What was left.** [Grace](../absent-offices.md#clocks) already outlived restarts, and an office with an expired invite or a lost snapshot was not awaited. A shared block beyond the codec's range now crashed every server as it coded the news. And a full evaluation began again with each generation: in the simulator, with a kill every 20 s, nothing was saved until the kills ceased.

**Fix.** A merge that leaves a weight above 1e9 is not passed on. The server tells the leader, which drops the open checkpoint and ends the job as diverged. Servers report each score of a full evaluation as it comes, the leader puts them in the commit record every 3 s, and the next generation asks only the other offices.

**Tests.** `test_a_shared_block_that_no_office_can_read_ends_the_job_and_is_not_saved`, `test_regular_kills_do_not_keep_a_job_from_ending` and `test_restarts_of_the_servers_do_not_renew_an_absent_offices_grace`. Both first cases hold, and did before these two fixes, which were forced by the tests.

**Then.** The independent rerun of the first cases found that the case of the grace no longer reached its trigger. Mended, it failed: with a restart every 25 s the grace never ran out, since an idle tier saved it only after 30 s.
Saving sooner costs a checkpoint each time. So until a generation's first save, the time waited goes into the commit record after 3, 6, 12 and 24 s, and at each regrouping. That is four small writes at most, and `test_nor_do_restarts_that_come_every_few_seconds` passes. A generation that is killed within 3 s still counts for nothing.

**Cost and limit.** One write to the registry every 3 s of a full evaluation. If an office is away at the end, each generation waits 15 s for it, so one must last that long.
