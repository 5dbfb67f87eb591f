# The audit reported violations after a log was emptied

**Found by** the independent test of the operator's tools. With a server's log emptied and an office's removed during training, three promises read as violated.

**Cause.** A log counted as whole unless the numbers of its parts showed a gap.

**Fix.** A node logs `resume` before any work, so a log with work before its first `resume` has lost its head. A mark by the writer was not chosen: it would miss a deleted part, and the logs of earlier releases.

**Test.** `test_a_reader_can_tell_that_somebody_made_room`.

**Cost.** The first lines of each log are read once more.
