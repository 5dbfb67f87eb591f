# Offices with their own cuts ignored a raised window

**Found by** an independent test of `resume`. `status` showed the new window, and no office used it.

**Cause.** An office took the lesser of its own window and the job's.

**Fix.** The derived window is the widest of the offices' own. So a wider one was set by the operator, and holds for all.

**Test.** `test_a_window_that_is_raised_later_reaches_offices_with_cuts_of_their_own`.

**Cost.** Such a window is not checked against an office's memory.
