# After a restart, two groups waited for each other's anchors

Found by the simulator, once it drew the offices' hours from its seed. Nothing trained for half a grace.

**Cause.** Only idle offices were recalled. A crew that waited for lost anchors was not idle, so it never sent its own.

**Fix.** A crew that waits is recalled too.

**Test.** `test_offices_that_wait_for_each_others_anchors_send_their_own`, in `tests/protocol/test_crew.py`.
