# A restore forgot a revocation

**Found by** the project's own tests of restores.

**Cause.** Only the registry, the servers and the operator's folder knew of it, and all can be restored from before it. Offices kept a server's revocation, but never passed it on.

**Fix.** The root key now signs off an office's invite too, when it is revoked or replaced. The signature covers a random serial, and names nobody. Offices keep these as they keep a server's, and hand back those
that a server's answer lacks. The server checks the signature, and writes the revocation into the roster.

**Cost.** About 130 bytes for each ended invite, in two answers an office a minute. The limit on that answer rose from 1 to 4 MiB. An office of release 0.3.0 cannot read one with over about 8,000 ended invites.

**Still open.** The revoked node is let in until the first office that knows has called. If nobody heard of the revocation, nothing is left that differs from a cluster without it. An enrolment is known to its own office alone,
so a spent invite still works until that office is back.

**Test.** `test_an_office_brings_back_a_revocation_that_every_roster_has_lost`.
