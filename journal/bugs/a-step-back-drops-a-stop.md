# A step back started a job that had been stopped

**Found by** the independent test of the operator's tools. A job was stopped after its daily backup, and its server's disk was lost. After `recover --from backup --checkpoint N` it trained at once, though the manual says that it stays stopped.

**Cause.** An ending was kept only with the checkpoint at which it came. That is right for one that the work led to, but not for the operator's stop.

**Fix.** A stopped job stays stopped at the earlier checkpoint, unless a later checkpoint or a server's word shows that it was resumed.

**Test.** `test_a_step_back_undoes_an_ending_but_not_a_stop`.

**Cost.** Whoever stops a job in order to take it back must now resume it, as `recover` says.

**Its retest** found two more ways to lose a stop. `recover` deleted one that waited while the job ended as failed, and knew nothing of one that only a running server had seen. A failed job now keeps its waiting stop, and a server's word has `is_stopped`, which is false by default.
`test_a_job_that_failed_has_not_obeyed_its_stop` and `test_nor_a_stop_of_which_only_a_running_server_knows` show them.
