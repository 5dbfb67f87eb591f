# A client did not train if its share hung as it started

**Found** while a hang during training was fixed.

**Cause.** The checks of its options, and the search for exclusions, looked at the share from the threads that the client needs.

**Fix.** They first ask from another thread whether it answers. One that is silent for five seconds counts as down.

**Test.** `test_an_office_with_a_snapshot_joins_though_its_share_hangs_as_it_starts`.

**Cost.** Each such check takes those seconds. A share that begins to hang just after it has answered still holds up the start.
