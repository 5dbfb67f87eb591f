# An outage of the registry used up a new job's gathering

**Found by** the independent test of faults. etcd was down for 75 s just as the second office started. The job was then sized for the first alone, and skipped all 30 of the second's long chats.

**Cause.** The wait for the offices ran on while none could join. So did a resumed job's.

**Fix.** A new job counts at most 4 s between two looks at the registry. A resumed job's wait begins again when the servers let offices in. In the first case, both offices are now gathered.

**Tests.** `tests/server/test_gathering_outage.py`.

## An office that really is late

It too lost the chats that were longer than the gathered offices needed. A job that begins without an invited office now takes the longest length that its memory has room for.
`test_a_late_offices_long_chats_are_learnt` shows that on real nodes.

**Left.** Each trip reserves the room of the longest: at width 2,048 that is 6.1 MiB for 2,048 tokens, against 1.5 for 512. So with 25 offices a server, or a deep cut, the length rises little or not at all.
Nor does it for an office that is invited later, or left out of a pilot. `status` counts the skipped chats. A cure needs credit by each trip's own length.
`test_a_late_offices_long_chats_fit_on_full_servers_too` is expected to fail.
