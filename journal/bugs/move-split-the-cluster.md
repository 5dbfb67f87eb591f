# After a move to another etcd, one server led a second cluster on the old one

**Found by** the second independent test of the operator's tools, in three of three runs. An office logged 435 steps as saved there, and the job went on from 95.

**Cause.** The move wrote nothing to the old registry. A server with its old invite heard from the others that theirs were ended, took itself for the whole tier, and saved with one copy.

**Fix.** The move first marks the old registry's owner as left. Servers refuse a registry with another owner, and so do commands from other copies of the folder. A `recover` into it takes it back, which also covers the same etcd by another way in.

**An old etcd that is down** cannot be marked. The move then has the root key sign off every server's invite, and keeps each one's place in the roster under a serial that no invite has. To revoke them would have let the first new server save alone. It tells the servers that are up. A server that starts asks the others first, now on the path that is open to an ended invite: they had refused it without telling it. The new tier also calls each absent server on that path, every 5 s: in a run of real processes, one that had started first refused their new invites, and led on. And offices carry the word too. Invites that only the new registry knows are spared, or a second folder that follows the move would shut the tier out.

**No cure:** old servers and offices that meet only each other, on the old etcd, have the same evidence as after a power cut.
In both, their folders are whole, every member of their etcd answers with the data that they last saw, and the other servers are silent. The move could write to none of those. So [a second member's word](revoked-etcd-member-was-followed.md#a-second-machine) does not help: all are honest. Nor does a peer's, since the peers are as ignorant.
Only a majority of the servers, or the operator's word at each start, would tell the two apart. Either breaks the promise that a job goes on while one good copy survives. And it takes three such servers, in a tier of three or more, before any of that work is called saved.

**Test.** `test_no_server_or_command_uses_the_registry_that_a_move_has_left`, and the two after it.

**Cost.** One write. If the old etcd is down, a server that still runs exits once it hears, so give `recover` its folder.
