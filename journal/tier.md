# The server tier: who closes a version, and what a lost server costs

## The problem

Sixteen servers each see their own offices' gradients arrive at their own times, and must step
together once the tier has a batch. Refresh adds a constraint: the earlier study lost 13% of the gain
when a refresh was one version old, so a backward pass has to run on the version that it will join.

## Closing a version

| design | why it lost or won |
|---|---|
| Poll with an all-gather of counts | Sixteen servers pay a collective for each look, busy or not. Rejected on paper. |
| Servers start passes freely, the leader closes at a count | Passes under way either overshoot the batch or join a later version. With 25 micro-batches a pass and one slow server, batches would swing between 377 and 750. Rejected on paper. |
| **Seats**: a server asks the leader before its backward pass | Exact batches, for one tier round trip that hides behind the previous step. Built. |

In the first `links` run, 724 of 732 versions had exactly 16 micro-batches and the other 8 had 17 to
19. The extras are trips about to expire, which get a seat even in a full batch.

Seats turned out to be the whole difference between the modes: synchronous mode takes the seat with the
credit, asynchronous mode just before the backward pass. There is no second engine.

Servers report levels (done, seated, wanted, seats received), not increments, and hand out seats the
moment they arrive. So nothing has to be taken back, and a report may be skipped or delayed freely.

## One connection, not two

The design called for a control connection beside the tensors, because a control message waited 1.4 s
behind them. With one ordered connection, three mechanisms fall away: checkpoint numbers on results
(every Result before the Cut is in the checkpoint), attempt numbers, and kept results with
acknowledgements (a lost connection abandons its window, and the ledger says what to send again).
The price is up to `window` trips for each lost connection. Nothing that waits behind tensors is urgent:
heartbeats pass between fragments, and the deadline for a contribution follows the measured turnaround.

## Membership by reach

The registry says who is alive, but a server that reaches etcd and not its peers looks alive too. So
members are whoever has dialled the lease holder. A leader that most servers cannot reach resigns.
The lease is only 3 s because it fences nothing: the compare-and-swap on the commit record does.

## Joining

The design had a joiner copy live weights at a version boundary. That is a second way to start a
server, beside loading a checkpoint. Instead the tier drains, commits and regroups, so there is one way,
and it is the one that every crash exercises. It costs a pause, and no server update.

A job with three servers or fewer cannot commit while one is away. The others train on, and the
returning server takes its copy of the waiting checkpoint before it is a member, so that work is kept.
