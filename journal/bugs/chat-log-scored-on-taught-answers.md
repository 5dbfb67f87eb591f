# A log with a record for each turn was scored on answers that it taught

**Found by** the independent retest of held-out text. Each record held its chat so far. A first job of four epochs ended as complete, "5.337 to 3.229", while the loss on unseen chats went from 5.228 to 5.448.

**Cause.** Each record drew its own lot, so a held-out record's answers were in its trained siblings.

**Fix.** A record that another continues does not count among the holders of its answers. So all records of a chat draw one lot, and are held out together. The first case then ended as diverged, and handed over a checkpoint with a loss of 4.655 (one run).

**Test.** `test_a_log_with_a_record_for_each_turn_holds_out_whole_chats`. **Cost:** none measured.

**Not chosen.** Learning each answer once. It would also thin a greeting that many different chats share. So a chat's first answers are still learnt once for each record that has them, as the file says.

**Open.** A later retest showed it again with the time in each record's system prompt: complete, with a loss on unseen chats of 5.228 to 5.654. That case of the test is expected to fail.

**Tried and undone.** Leaving system messages out of a chat's lot cured that case. But where the system prompt holds the case and the question is fixed, all chats of one label then drew one lot.
Its retest had 80 of 200 chats held out, and an export that got none of 20 such cases, at the defaults.
