# The tier stood still for a sick server, or never took it back

**Found by** the independent test of the servers. A leader that could not dial out led for ever. Newcomers that waited for the model made every leader resign. A server that had failed two meetings never returned.

**Cause.** A leader was judged only by who could reach it. Every live server counted as able to dial. A follower repeated its old complaint at each join.

**Fix.** A leader that lacks the checkpoint and can dial no follower stands down. Loading servers hold a lease, and are not counted. A complaint is made once.

**Test.** `test_a_leader_without_the_checkpoint_that_can_dial_nobody_makes_way`, `test_servers_that_still_load_the_model_do_not_outnumber_a_leader`, `test_failed_meetings_earn_one_term_out_and_each_later_failure_another`.

**Cost.** One more read of the registry at each election, which was not timed.
