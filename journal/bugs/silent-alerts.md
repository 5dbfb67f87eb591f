# Alerts were silent, and the page exited

**Found by** the independent test of the operator's tools.

**What was left.** There was already an alert for a failed job, and the bottleneck and the clock had been mended. A job that was resumed with its servers down still counted as up, since the page kept its last status with the ending. `--serve --tensorboard` exited when the registry was away.

**Fix.** An ending needs no leader, so when no status comes the page drops the one that it had. The curves skip a turn while the registry is away.

**Tests.** `test_a_job_that_is_resumed_with_its_servers_down_is_not_up` and `test_the_page_with_curves_outlives_the_registry`; for the rest, `tests/protocol/test_bottleneck.py` and `test_status_does_not_go_by_the_leaders_clock_and_names_a_server_whose_own_is_off`. Both first cases hold.

**Cost.** None.
