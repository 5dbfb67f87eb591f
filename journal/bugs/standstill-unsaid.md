# A job stood still with no notice and no alert

**Found by** the independent test of the operator's tools. A job waited for a missing checkpoint, and no alert fired. With one server's reads hung, nothing was saved and `status` was silent. In a stopped job, a waiting office was said to have lost its server.

**Cause.** Each notice belonged to one known cause. An office that only waited counted as preparing, which excuses `JobStalled`. Once a job had ended, no server counted as up.

**Fix.** `protocol/standstill.py` goes by the version and the checkpoint alone. An office with nothing to prepare is on `standby`, and no stall is excused while one is.

**Test.** `test_a_count_that_stands_still_is_said`, `test_an_office_that_only_waits_neither_prepares_nor_has_lost_its_server`, `test_each_trouble_fires_its_alert_and_no_other`.

**Cost.** Operators must load the new alert rules. A server that leads for the first time counts from then.
