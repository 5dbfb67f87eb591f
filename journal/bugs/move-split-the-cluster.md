# After a move to another etcd, one server led a second cluster on the old one

**Found by** the second independent test of the operator's tools, in three of three runs. An office logged 435 steps as saved there, and the job went on from 95.

**Cause.** The move wrote nothing to the old registry. A server with its old invite heard from the others that theirs were ended, took itself for the whole tier, and saved with one copy.

**Fix.** The move first marks the old registry's owner as left. Servers refuse a registry with another owner, and so do commands from other copies of the folder. A `recover` into it takes it back, which also covers the same etcd by another way in.

**Still open:** an old etcd that was down during the move, and comes back. The next thing to try is that the new tier vouches for no server whose invite is from before the move.

**Test.** `test_no_server_or_command_uses_the_registry_that_a_move_has_left`, and the expected failure after it.

**Cost.** One write.
