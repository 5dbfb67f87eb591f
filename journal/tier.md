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

Two followers may each reach the leader and not each other. At first that showed only as a meeting that
timed out, after which one was left out for a minute, by a guess. Now the leader has each follower
**knock**, by opening a TCP connection to the others, before a generation and while one waits to join.
That takes milliseconds when all is well and 1.5 s when not, names the broken link, and sees it heal.
Heartbeats between all pairs would say the same, with 120 standing connections for 16 servers: rejected
on paper. [return.md](return.md) has the timings.

A knock cannot see a firewall that stops only the all-reduce, nor a slow server. For those there is
still a bench, whose term doubles each time, since every return costs a regrouping.

## A slow server that went silent

With 2 MiB tensors and the `slow` fault, a server was twice silent for 6 s. The guess was that
something blocked its event loop. It was the fault, which let the process run for 2 ms in every 20.

In a stall of 3-7 s the loop used 7-24 ms of processor time. It was runnable, and got about 0.1 ms of
each turn. A turn is shorter than one of the scheduler's slices, so the compute thread took it all.
At full speed, the interpreter's lock was held 4% of the time.

| two servers, 12 offices, 40 s | the loop's longest stall, s | the slow server's updates |
|---|---|---|
| 2 ms in 20 | 3.6, 3.1, 5.5 | 0, 0, 0 |
| That, without `SCHED_BATCH` | 4.2 | 1 |
| That, with the compute thread at nice 5 | 2.9, and a rollback | 0 |
| **20 ms in 200**, the fault now | 1.4, under 0.8 | 2, 2 |
| Nine busy programs on its core, which made passes about 6 times slower | under 0.8, three times | 12, 12, 11 |

A second measurement, of a lone server, found stalls of 4.3-5.2 s under the old fault and 0.2-0.4 s
under the new. It also found that the old fault gave a threaded server a fifth of a core, not a tenth.

## An office that hangs

Four offices with real processes, one trial each, at fb5f7f1. Seconds in which no other got a gradient:

| one office | K = 0 | K = 1 |
|---|---|---|
| is paused at a cut | 10.5 | 11.0 |
| is paused with trips in flight | 10.4 | 5.2 |
| hangs in a step at a cut, and still sends heartbeats | 31.1 | 17.4 |
| hangs so with trips in flight | 30.9 | none |

Before d934f21 a hung office came back after it was expelled, and cost a synchronous job the
same again. It now waits for its own compute thread before it says hello.

## Joining

The design had a joiner copy live weights at a version boundary. That is a second way to start a
server, beside loading a checkpoint. Instead the tier drains, commits and regroups, so there is one way,
and it is the one that every crash exercises. It costs a pause, and no server update.

A job with three servers or fewer cannot commit while one is away. The others train on, and the
returning server takes its copy of the waiting checkpoint before it is a member, so that work is kept.

## A server that keeps falling silent

Another program once left a server about 5% of its core. Its loop fell silent for 6 s, the tier rolled back, it
rejoined, and so on without end. The slow-server rule never fired, since no generation lasted long enough.
The leader now benches a follower at its second silence in three minutes. With one of four servers paused for 8 s
in every 14, a job had 3 rollbacks in 8 pauses, and ended with a clean audit. With two servers nobody is benched, since
neither can tell whose fault a silence is.
