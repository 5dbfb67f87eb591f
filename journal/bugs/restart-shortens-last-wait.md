# A server's restart cut the wait for the last scores, so a ruined model ended as complete

**Found by** the third independent test of the core. Just after the last save, the server's link was down for 30 s and the server restarted. The job ended after 15 s, unchecked, and exported 6.15 against the finished model's 3.31.

**Cause.** The end waited only for offices that had left in the leader's own generation.

**Fix.** An office that this generation has not seen counts as having left when it began.

**Test.** `test_a_restart_does_not_shorten_the_wait_for_the_last_scores`. The first case now ends as diverged and exports 3.31, in one run.

**Cost.** If most offices are away, a job ends no sooner than 60 s after the servers last regrouped.
