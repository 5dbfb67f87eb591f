# A refused resume spoiled a finished run

**Found by** the independent retest of the fixes to exports and local runs. A resume with more epochs and an office with no usable text exited 2. Then the summary was gone, `audit` reported a violation, and `run` demanded that office.

**Cause.** The new job was recorded, and the new office invited, before the text was prepared and the registry had taken the change.

**Fix.** A resume does both after those steps. A first start keeps its order, since a folder with nodes must have a record.

**Test.** `test_a_resume_that_is_refused_leaves_the_run_as_it_was`. In the first case the audit and the next resume now exit 0.

**Cost.** A resume no longer writes its invites while the model is being checked. The delay was not measured.
