# Reading a slow etcd

**Problem.** With etcd at 0.8 s a call, `status` said that copies were lost, and called committed checkpoints unlisted. At 1.5 s it took 85 s.
So `status` made over 50 calls in a row, through four openings of the cluster. A server's look made about ten, which outlasted its lease of 6 s, and a server with no lease was not asked for its copies.

**Options.**
- Longer leases. They only move the limit, and slow every failover.
- Each caller lists its keys and reads them together. Every reader of the registry would be rewritten, and SQLite gains nothing.
- Single reads side by side. A look reads the commit before the job so that the job is no older, and those could overtake each other.
- Answer the same reads from fewer calls, below the registry's interface (chosen).

**What was built.**
- A poll sends, with each read that it must make, all that its last round read after that one, in one transaction. A read that was not foreseen fetches the rest again, so no answer is older than an earlier one.
- `status` lists the keys, and then reads every page at that revision side by side. That is two calls' time at any size.
- A lease is renewed while its key is read, and not after. A new one lasts longer by two calls' time if calls are slow.
- `status` asks a server that has no lease directly. The newest checkpoint of a running job is no stray, and a look's own duration is no absence.

**Measured,** with four servers and etcd behind a relay, at 1.5 s a call. Five statuses overlapped, on two cores that ran the whole cluster.

| | seconds for each status | false notices |
|---|---|---|
| The first version | 9, 9, 9, 9, 15 | None. One server logged a false stray. |
| With the members listed beside the first call, and one call to see what was pruned | 6, 5, 5, 6, 5 | None |

The tier kept its leader and trained throughout.

**What was missed.** An independent test found 31 s whenever no leader reported. `status` then asks whether etcd takes writes, by taking and freeing a lease: seven calls, after which every read was made anew. It is now one write that nobody reads, in two calls. Three such statuses took 8.1 to 8.2 s.

**Left.** A commit is still about six calls in a row, and commands that write read as before: that test's `resume` took about 70 s. `status --serve` reads as before, since it refreshes every second and would fetch the whole registry each time. A call of over 2 s counts as no answer.

## Commands that write

They read the whole registry at once too, but only if the last call was slow. That view lasts until their next write, or for one call's time, so a loop that waits still sees news. With a quick etcd nothing changes. To remember only the keys that a command had read would have left about 27 calls, by counting.

With 1.5 s added to every request, one run each:

| command | calls before | calls after | seconds after |
|---|---|---|---|
| `resume` | 50 (82 s) | 15 | 38 |
| `stop` | 44 (74 s) | 12 | 39 |
| `dismiss` | 32 | 11 | 30 |
| `revoke` | 48 | 19 | 51 |
| `invite` | 51 | 12 | 50 |

The counts are of the command's own thread, and a whole read is two calls' time. What is left is mostly writes, at three calls each, and the mark that shows whether the servers read this registry. `recover` and `backup` read as before.
