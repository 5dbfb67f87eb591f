# An outage of the registry used up a new job's gathering

**Found by** the independent test of faults. etcd was down for 75 s just as the second office started. The job was then sized for the first alone, and skipped all 30 of the second's long chats.

**Cause.** The wait for the offices ran on while none could join. So did a resumed job's.

**Fix.** A new job counts at most 4 s between two looks at the registry. A resumed job's wait begins again when the servers let offices in. In the first case, both offices are now gathered.

**Tests.** `tests/server/test_gathering_outage.py`.

## An office that really is late

It too lost the chats that were longer than the gathered offices needed. At first, a job that began without an invited office took the longest length that its memory had room for.
`test_a_late_offices_long_chats_are_learnt` shows that on real nodes.

That did little on full servers or at a deep cut, since each trip reserved the room of the longest. The length now follows from the model and the memory alone, and only an office with long chats reserves room for them.
`test_a_late_offices_long_chats_fit_whoever_has_gathered` checks the length.
