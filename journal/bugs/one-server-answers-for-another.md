# `revoke` took a server's own answers for its replacement's

**Found by** the independent test of the core. The replacement was invited under a host name that still led to the old machine, and was not up yet. `revoke` exited 0, and the only copy of every checkpoint went with the old machine.

**Cause.** Questions about copies went by address, and nobody compared the name in the answering certificate. The same could count one disk twice in `status` and in repair, or take one server's "I lack it" for another's.

**Fix.** A server that is asked by name must answer with that name's certificate, or it counts as silent (`peers._reach`).

**Test.** `test_a_server_at_anothers_address_does_not_speak_for_it`. In the first case `revoke` now exits 2. **Cost:** none.
