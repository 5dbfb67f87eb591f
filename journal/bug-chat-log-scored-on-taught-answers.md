# A log with a record for each turn was scored on answers that it taught

**Found by** the independent retest of held-out text. Each record held its chat so far. A first job of four epochs ended as complete, "5.337 to 3.229", while the loss on unseen chats went from 5.228 to 5.448.

**Cause.** Each record drew its own lot, so a held-out record's answers were in its trained siblings.

**Fix.** A record that another continues does not count among the holders of its answers. So all records of a chat draw one lot, and are held out together. The first case then ended as diverged, and handed over a checkpoint with a loss of 4.655 (one run).

The last retest showed it again with the time in each record's system prompt (5.228 to 5.654), so lots now leave system messages out. That case then ended as diverged, with a loss of 4.828 (one run).

**Test.** `test_a_log_with_a_record_for_each_turn_holds_out_whole_chats`. **Cost:** none measured.

**Not chosen.** Learning each answer once. It would also thin a greeting that many different chats share. So a chat's first answers are still learnt once for each record that has them, as the file says.
