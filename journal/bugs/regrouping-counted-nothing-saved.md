# `status` counted nothing as saved during a regrouping

**Found by** the independent test of the fixes for sick servers: the count went 781, 0, 857.

**Cause.** A notice between two generations was published with no figures.

**Fix.** It has those of the checkpoint that the next generation starts from, by the code that gives them for a job that ended with no leader. It costs nothing in training.

**Test.** `tests/server/test_regrouping_status.py`.

**Still open,** with an expected failure there: the count is 0 while no server that is up has the checkpoint. No fix has been tried.
