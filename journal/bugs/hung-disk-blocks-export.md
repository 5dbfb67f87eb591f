# One hung disk blocked `export`, `backup` and `fetch`

**Found by** the independent test of the core. Reads hung on the first of three servers. All three commands were still waiting after 100 s, though the other two had good copies.

**Cause.** They ask one server at a time, and go on when it hangs up. That server waited for its disk with no limit, while its heartbeats kept the connection open.

**Fix.** Every request for a checkpoint goes through `Copies.lend`. That now hangs up after 20 s, and 1 s for every 2 MB. It does not say that it has no copy, since it may have the last. Its reads have threads of their own, so a queue behind the scrubbing does not count.

**Rejected.** Asking a second server beside a quiet one. It would need a change in each asker, and would still wait for ever for a checkpoint that the others have just pruned.

**Test.** `test_a_server_whose_disk_hangs_on_reads_sends_the_asker_to_another`.

**Cost.** At first [a slow disk](slow-disk-taken-for-hung.md) could serve nothing.

**Left.** A request for [the base model](hung-disk-blocks-base-model.md) still waits.
