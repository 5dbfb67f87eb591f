# A job ended as complete without an office that had just been invited

**Found by** the independent test of the core. `invite` and `resume` came after the leader had decided to end, and before it committed that. The new office was told that the job was over.

**Cause.** Only a changed job or a withdrawn stop overruled an ending.

**Fix.** So does an office that the leader did not know when it decided, if the ending is complete or incomplete.

**Test.** `test_an_office_that_is_invited_in_the_last_second_is_awaited`.

**Cost.** One more read of the roster at an ending.
