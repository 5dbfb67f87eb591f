# A resume in a job's last seconds was lost

**Found by** the independent test of the operator's tools. `resume --set train.epochs=2` exited 0, and the job ended as complete with 183 of 366 steps.

**Cause.** The leader ended the job by the settings that it had, and `resume` cleared only an ending that was already there.

**Fix.** `resume` stores the job and then always rewrites the commit record. `Watch.end` reads the job and the stop afresh before each try at its swap. So either `resume` finds the ending and clears it, or the swap fails and the leader sees the request and regroups. A swap that finds the record unchanged goes on, so a resume costs no rollback. The registry needs no transaction over two keys.

**Tests.** `tests/operator/test_stop_and_resume.py`. The first case trains both epochs.

**Cost.** Two more reads at a job's end. A leader of release 0.1.0 takes the rewrite for a new leader, and rolls back once.
