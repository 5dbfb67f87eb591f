# A server's death after a reread ended a sound job as diverged

**Found by** the independent review of the code, and then shown on real nodes.

**Cause.** Scores were dropped by an event in one leader's memory. A salvage kept the reread and took its scores from the last checkpoint. The start of a lasting rise was only in memory too, so restarts hid a ruin.

**Fix.** At each arrival, the digest of an office's held-out text is compared with the one that its scores were of. The start of a rise is in the history. The first case now ends at its limit.

**Tests.** `test_a_score_counts_only_for_the_text_that_it_was_of_whoever_led_at_the_reread` and `test_a_new_leader_knows_since_when_the_loss_has_been_high`.

**Cost.** One more stored field.
