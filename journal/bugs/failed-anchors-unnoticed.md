# Nothing checked that the anchors had worked

Found by the independent check of replaced tests. The check went with the balance.

**Cause.** Doubt went only by whether anchors were listed. An earlier checkpoint from one group's own turn could also be handed over.

**Fix.** A job of turns is scored whenever it falls idle, and at its end by those who missed a turn. If they have clearly lost part of their best gain, the model is in doubt. It goes back to no checkpoint that leaves out a turn, short of a ruin.

**Costs and misses.** Groups whose answers contradict each other can be held too. Loss hides a few lost answers. The check has fired only in the simulator: a real job with slack anchors still ended below 0.1 nats at every office.

**Test.** `test_a_complete_job_of_two_groups_is_handed_over_unless_it_forgot_one`, in `tests/protocol/test_crew.py`.
