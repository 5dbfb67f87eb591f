# The registry: paused nodes and lost answers

Measured on a shared 32-core AMD EPYC machine, with SQLite 3.40.1 and etcd 3.4.23.

## A paused node must not hold SQLite's lock

A paused leader should lose its lease while the others commit without it. SQLite has one write
lock, and a stopped process keeps it until it wakes. The first guess was that single-statement
transactions, with the fsync moved out of the lock, would be enough.

`benchmarks/registry_pause.py` (commit 1975702, which has all three options) stops a node that
writes without rest, 200 times, and tries a write from another process each time:

| where the SQL runs | pauses that blocked the other | the other's write, median |
|---|---|---|
| In the node, one statement, fsync inside the lock | 186 | 0.81 ms |
| In the node, one statement, no fsync | 88 | 0.23 ms |
| In a child process with its own session, fsync inside the lock | 0 | 1.08 ms |

The first two gave up after 0.2 s and the third would have after 2 s, but a stopped holder never lets
go. A real server writes far less often, so it would be caught far less often. Still, a shorter
transaction only makes the stall rare, and the second row would also let others see a commit before
it is durable.

The child process won. It costs 56 ms on first use and 5 MB of private memory, twice for each server:
leases have their own file and process, so a renewal never waits for a commit's fsync. It also makes
the registry safe to use after a fork, which an open SQLite connection is not. Stopping the child
itself mid-statement still blocks writers. They get "unavailable", and nothing is called saved.

Leases compare times on the monotonic clock, which the processes of one machine share. A lease dated
after the present is from before a reboot, and is deleted.

## Reading back an etcd transaction

A transaction that timed out may have been applied, or may be applied later. These were weighed by
argument, and `tests/storage/test_registry_etcd.py` has each case:

| way to tell | fails when |
|---|---|
| Read the key, and compare its value | A rival wrote the same value, or has already overwritten ours |
| Send it again, and take the second answer | The first was applied, so the second reports a lost race |
| Write a receipt with a random name in the same transaction | The receipt has expired (60 s). That is detected, and reported as unknown |

The receipt won. It hangs on a lease, and revoking that makes etcd refuse any copy of the transaction
that is still on its way. It costs two more requests: 41 ms a swap, against 13 ms a read. `put` and
`delete` are conditional too, or a late one could undo a newer write.

Leases are etcd's own, renewed by keep-alive: 300 renewals left the revision at 102.

With the member in use paused, a write took 2.05-2.07 s (9 tries), which is the timeout. With a
member killed it took 0.06-0.07 s in 7 tries, and 1.1 and 1.5 s in two, probably for an election.

Requests go to etcd's JSON gateway through `http.client`, each on a new connection, which threads and
forks can share without care. `etcd3gw` was not measured: it takes one endpoint, so the rotation and
the read-back would have been ours anyway.

## The local etcd

etcd stores its members' addresses with its data, and a local run gets new addresses at every start.
So the members talk through Unix sockets in their folder, and only the servers' links to them are TCP.
The price is that a local run cannot partition one member from another, only kill or pause it.

## A keeper that fails is replaced

The first run of `python -m benchmarks faults` stopped saving at seed 3, and said so. A server had restarted while a `full_disk`
fault was on. That fault is a limit on file size, which the server's new SQLite keeper inherited and kept after the fault ended, so the
server never reached the registry again. A real disk would not do that, but a keeper kept after an error can hold other bad state too.
Now any error ends it, and the next call starts another (ac0952a).

Seeds 1 and 2 had kept 99.3 and 100.2% of a clean run's gain. With the fix and the same plans, the three seeds kept 99.6, 102.3 and 98.8%,
after 9, 3 and 7 rollbacks, with everything saved and clean audits. Seed 2 ended before its twentieth fault.
