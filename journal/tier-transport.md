# Gradients between servers, over mutual TLS

## The problem

Servers summed their gradients through gloo, in plain text. A run of three servers listened on seven ports, four of them
open to anyone, so a cluster needed a private network and a server refused a public address. Stock wheels of torch have no TLS for gloo.
We used it only to send and receive, and had built an address book and a thread that could be left behind just to make it
fail in time ([tier-collective.md](tier-collective.md)). The replacement could cost a full-size step at most 10%.

## Two designs

Both connect every two servers on the port and with the certificates that they already have.

- **Messages on the event loop.** An exchange is one more kind of WebSocket message. It gets heartbeats for nothing, and needs no new code in `wire/`.
  The commit is "Try the exchange as ordinary messages on the event loop".
- **Pipes** (chosen). After the usual handshake and admission, both ends take the connection off the loop. The thread that steps polls
  the sockets itself, and decrypts straight into the tensor.

`benchmarks/studies/tier_step.py` under the packet shaper (1 Gbit/s, 1 ms), on an otherwise idle machine of 32 cores. All three ran under the release's replica and its Adam,
in turn, three times. Median milliseconds a step in each run. 57M weights are a rank-64 adapter of phi-1_5, and cross in bf16.

| servers, weights | gloo | on the event loop | pipes |
|---|---|---|---|
| 4, 57,000,000 | 2,770, 2,979, 3,077 | 2,891, 2,894, 3,025 | 2,888, 2,792, 2,882 |
| 4, 100,000 | 9.3, 9.6, 9.7 | 9.8, 9.8, 9.8 | 8.1, 8.0, 8.3 |
| 16, 100,000 | 16.4, 17.2, 19.1 | 14.3, 16.3, 17.3 | 10.8, 10.4, 10.6 |

At full size the three do not differ: the link and the optimizer take the time. Pipes win the small steps, by 16% and 38% over gloo.
The study flatters the loop, which there had nothing else to do. In a server it also carries the offices' tensors, and a
one-core server holds it still during a backward pass. Sixteen servers at full size were not timed, nor was a network faster than 1 Gbit/s on quiet cores.

Today's whole step against the release's, on five cores of a busy machine, in turn: with 57M weights and three servers, 3,050, 3,135 and 3,495 ms against 3,504, 3,352 and 3,920. With 14M and four,
603, 696 and 662 against 606, 595 and 668. By the medians that is 11% quicker and 9% slower, and both are within the noise.

On six cores shared with other work, the same code took from 3.2 to 5.5 s at full size, and gloo from 3.0 to 5.1. Those runs say nothing.

## What else it changed

- **No timeout on a meeting.** A server dials those of lower rank, and waits for the rest for as long as their links to the leader live.
  The door takes a connection before its server is ready. A timeout here was half of the stall in [failover.md](failover.md).
- **Only silence ends an exchange,** after 6 s and a second for each 5 MB of weights, which is the time allowed for a peer's optimizer.
  A pipe has no heartbeats. A dead server is noticed by its closed socket, or by its link to the leader.
- **Each part carries its length.** Two servers that are at different exchanges fail, and do not add up each other's bytes.
- `close` shuts the sockets down, which wakes the poll at once. The thread that could be abandoned and the handler at exit are gone.

## The capture

Three servers and eight offices ran in a network namespace of their own, with SQLite as the registry, and one server was wiped and downloaded
its checkpoints again. Three ports listened, one for each server. We captured every packet, put each TCP stream together, and walked its TLS records.
All 279 MB, in 106 directions, were one hello followed by encrypted records. There was no other protocol. Connections that carried nothing, such as knocks, are not counted.
etcd was not in that capture. A second one followed the deployment guide, with three etcd members, three servers and three offices, through enrolment, a pause, a kill,
`status`, `export` and `backup`. Of 234,330 packets none was missed and all were TCP, on ports 443, 2379 and 2380. All 412 MB, in 520 directions, were TLS. `tests/server/test_collective.py` keeps a small tap in the suite.

## Wrong guesses

- That Python's loop would be too slow for 1 Gbit/s. It kept up, and lost only on latency.
- Our first comparison showed pipes three times slower. It had set the old optimizer against the new one.
- The first draft detached the dialler's end after building a channel on it. The listener may send at once, and those bytes would have been parsed as frames.
