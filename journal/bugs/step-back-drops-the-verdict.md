# After a restore, a stopped job handed over its ruined checkpoint

**Found by** the independent test of the operator's tools. A model in doubt was released in the same way.

**Cause.** A verdict held only while its checkpoint was the newest. The current job was expected to be scored again, but a stopped one is not.

**Fix.** Every recovery carries the choice of a model and its doubt over to the job's new end, from the records that knew that checkpoint. One that no record had scored still goes out unchecked.

**Tests.** `test_a_stopped_job_that_is_taken_back_keeps_its_verdict`, and a mutation of the simulator.

**Cost.** A later doubt also holds an earlier checkpoint, until a `resume` scores it.
