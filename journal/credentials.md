# Credentials and the channel

Figures are from a 32-core AMD EPYC virtual machine under other load, with Python 3.11 and OpenSSL 3.0.

## The problem

An office joins with one file, its key never leaves its box, and its invite works once on whichever
server it reaches. The operator's machine may be off, so servers must sign certificates. A server
must not gain the power to make operators or other servers that way.

## Who signs

These options were weighed by reasoning. There was nothing to measure.

| option | why not, or why |
|---|---|
| The invite holds the office's real key | The key has been through the operator's hands and somebody's mail. |
| A token, on a port that asks for no certificate | A second way in, open to anyone. |
| The root key on every server | Any server could make an operator. |
| **A bootstrap certificate, and a constrained authority for each server** | There is one listener, and it always asks for a certificate. |

The role is part of the certificate's DNS name, so OpenSSL enforces the limit as a name constraint
and we wrote no chain checking. A test has a server sign an operator, an invite, another server and a
further authority, and none of them connects. A server may also sign its own name. That gives renewal
with no message, and a start from an empty disk.

A server's authority can sign any office's name, even after the server is revoked. Refusing all that
it signed would lock out the offices that enrolled there, so the roster pins each office's key instead.

Not solved: offices do not read the roster, so a stolen server that keeps its address still looks
like a server to them. A signed revocation list would fix that, but the thief also has the registry's
credentials, so the cure is a new cluster either way. `docs/security.md` says so.

## The roster

An office enrols at one server and dials another a moment later, before that server's next poll. If
enrolment changed the identity, the old view would refuse it for good. So a certificate keeps its
invite's serial, enrolment changes no view, and a refusal always rests on a fresh read.

Each member has its own entry, so enrolments do not contend. One marker entry says whether to scan.

| with 1,000 offices, one run each | SQLite | etcd, three members |
|---|---|---|
| read after a change | 6.6 ms | 45 ms |
| read with no change | 0.4-0.9 ms | 13 ms |
| inviting all, one at a time (4164850) | 5.8 s | stopped after about two minutes |
| inviting all: one scan, 16 writers, one marker | 2.2 s | 12.1 s |

We had guessed that signing would be the cost of an invite. It was the six registry calls: one invite
alone still takes 162 ms on etcd.

## The channel

Two ways to use `websockets`, both in `benchmarks/channel.py` (89b0be1). The figures are the server's,
with 10 KB messages on uvloop, in three alternating runs.

| | CPU a message | CPU a handshake | memory a connection |
|---|---|---|---|
| its asyncio server, on the loop's TLS | 60, 37, 49 µs | 7.8, 6.1, 6.7 ms | 125-126 KiB |
| **its sans-I/O core, on `ssl.MemoryBIO`** | 35, 32, 35 µs | 7.5, 7.7, 6.8 ms | 103-110 KiB |

We expected a larger gap, above all in memory. At 1,500 messages a second it is about 2% of a core,
which alone would not pay for `wire/tls.py`. Behaviour decided it:

- With the loop's TLS, a refused certificate reaches the office as a bare closed connection, on
  asyncio and on uvloop. It cannot tell "ask for a new invite" from "the server is restarting".
- The stock keepalive times a ping's answer, which waits behind the tensors: 200 KB at 0.3 Mbit/s is
  over 5 s. We count any byte as life, and a test holds that link open with 0.5 s of silence allowed.
- `send` writes at once, with no task between.

Silence is counted in timer ticks, and a late tick counts as two at most. A process that was paused
therefore reads its sockets before it blames a peer.

TCP's own figures end at the first proxy, so heartbeats carry the bytes received, the clocks and the
rate of arrival. Through the stream shaper, one run each:

| link | message | connect | round trip seen | rate seen, up and down |
|---|---|---|---|---|
| 20 Mbit/s, 200 ms | 500 KB | 0.62 s | 202 ms | 19.3, 19.3 |
| 50 Mbit/s, 80 ms, 1% loss | 500 KB | 0.26 s | 90 ms | 40.1, 38.3 |
| 0.5 Mbit/s, 200 ms, 1% loss | 10 KB | 0.68 s | 206 ms | 0.43, 0.46 |
| 20 Mbit/s, 200 ms | 10 KB | 0.63 s | 202 ms | unknown |

A message that arrives in one read says nothing about the link's rate, which is then reported as 0.
