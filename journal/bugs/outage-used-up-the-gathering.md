# An outage of the registry used up a new job's gathering

**Found by** the independent test of faults. etcd was down for 75 s just as the second office started. The job was then sized for the first alone, and skipped all 30 of the second's long chats.

**Cause.** The wait for the offices ran on while none could join. So did a resumed job's.

**Fix.** A new job counts at most 4 s between two looks at the registry. A resumed job's wait begins again when the servers let offices in. In the first case, both offices are now gathered.

**Tests.** `tests/server/test_gathering_outage.py`.

**Left.** An office that really is late still loses the chats that are longer than the gathered offices needed, and `status` counts them.
Deriving the longest affordable length whenever an office is missing was costed, and not built. Each trip reserves the room of the longest: at width 2,048 that is 12.8 MiB for 4,352 tokens, against 1.5 for 512.
25 offices with 16 trips each would need 5 GiB of a default budget of 4, and among hundreds of offices one is always missing. A cure needs credit by each trip's own length.
`test_a_late_offices_long_chats_fit` is expected to fail.
