# A full disk or an absent share ended an office that had parts to prepare

**Found by** the independent test of the offices. It exited 2, which its service never restarts.

**Cause.** An error ended the generator of parts, and was raised in the session.

**Fix.** The rest can begin again from the stored snapshot, and its thread tries after growing pauses. Failed tries are no progress, so the office's grace still runs.

**Tests.** `test_parts_are_tried_again_after_a_full_disk`.
