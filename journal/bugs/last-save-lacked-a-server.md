# Planned stops undid work

**Found by** the independent test of the servers, with SIGTERM to three servers of which one sat out, and with `invite --replace` of the only server.

**Cause.** A server that was no member left at once, though the save needed its disk. The command asked no lone server to save.

**Fix.** The leader's heartbeat says when the members are too few for the copies. A server that sits out then leaves as a member does, after a save. The command asks any server.

**Cost.** One more field in that heartbeat, which release 0.3.0 ignores.

**Tests.** `test_a_server_that_sits_out_stays_for_the_last_save_if_that_needs_it` and `test_the_only_server_saves_its_work_before_its_invite_is_replaced`.
