# Links and shapers: behaviour and figures

What a connection does on a shared or lossy link, and how true the two shapers are, as measured up to commit 1c1a22ae.

## How a connection uses its link

Each connection sets only its own socket's options. It uses BBR where the kernel allows it.

A lost packet holds up the messages behind it for one round trip. With 2 MiB tensors, 250 ms and 0.8% loss, that
can double an office's step.

An office that fills its link leaves about half of it to another upload: it slows down while the link's queue stands, to half of its best rate at most.
That takes 10 to 30 s. After each minute it sends freely for 15 s or more to measure the link afresh, so a long upload averages about 40%.
Its best rate expires after 30 s of sending freely at under 80% of it, so it leaves room on a link that has become slower within about 90 s.
Only a queue on the way up counts, and a download's does not. Once it finds that another upload uses BBR too, it sends freely for five minutes, and the two share evenly.
A route that lengthens can hold an office at half of its old rate for up to a minute. An upload without BBR may use less than it is left, on a link that loses packets or is long with a short queue.

`python -m benchmarks.studies.transport` and `benchmarks.studies.sharing` measure this under the packet shaper, with no model.

## Without BBR

Windows' TCP, CUBIC, takes each lost packet for a full link. So an office without BBR spreads what it sends over up to 96 connections to its server, through its proxy too.
It needs no setting. A 1.3B model's steps took this long under the packet shaper, with Linux's CUBIC in place of Windows' (`benchmarks.studies.transport full --offices 4 --upload-by`, the median of three runs, and one run of the last column):

| link | BBR | many connections | one, with CUBIC |
|---|---|---|---|
| 46 Mbit/s, 97 ms, 0.01% lost | 0.20 s | 0.22 s | 0.33 s |
| 37 Mbit/s, 82 ms, 0.16% | 0.26 s | 0.28 s | 2.0 s |
| 28 Mbit/s, 85 ms, 0.69% | 0.35 s | 0.41 s | 3.8 s |
| 45 Mbit/s, 252 ms, 0.81% | 0.37 s | 0.40 s | 11 s |

- It sends only what the link takes without a queue. While other traffic fills the link, it goes back to one connection, and tries again each minute.
- A router that gives each connection an equal share may still favour it. `--max-mbps` bounds that.
- `check` may show as little as a quarter of such a link's upload rate, since its test is short. A clean link of 200 Mbit/s was 1.3 times slower than on one connection.
- If a proxy or a firewall allows only some connections, it uses those. With a server of 0.4.0 it uses one.

## Smaller uploads

An office whose link would hold the job up codes tensors 1 and 3 in fewer bytes, with about the same error in the servers' gradient.
At 512 tokens and a width of 512 or more it sends just under 60% of the usual bytes. Shorter trips and narrower models save less,
and a tensor that `wire.bits` gives other than 4 or 5 bits saves nothing.
The job chooses those offices when it begins, and its settings give their number.

- Each row is predicted from the earlier rows of its own message, and what is left is trellis-coded. No vocabulary and no earlier message is used.
- An office's payloads have one size for each length of trip. Text that repeats itself less gets a larger error, not more bytes.
- A damaged payload fails its checksum, and the trip is refused.
- A box without AVX2, or without the C kernels, sends the usual code. Any server reads both.

`python -m benchmarks.studies.predicted_rows` measures the error of both codes.

## The two shapers

| | `stream` | `packet` |
|---|---|---|
| Needs | Nothing | Linux, root, `/dev/net/tun` and `ip` (iproute2) |
| Made of | An HTTP CONNECT proxy for each client, on loopback, which connects only to the servers' addresses | A network namespace and a TUN device for each node, and relays between them |
| Shapes | Client links | Client links, and links between servers and etcd members |
| Loss | Imitated: a lost segment uses the link again, and holds up the bytes behind it for a round trip | Real, for each packet, acknowledgements too |
| Congestion control | None: no slow start and no probing, so it is somewhat faster than TCP | The kernel's own |
| Queue | 20 ms, and then the sender is held back | Tail drop at one round trip (at least 10 ms and 32 packets) |
| Can cut off | Clients | Any node |

Use `packet` for figures that you publish. Several runs can share a machine under either shaper.

Under `packet`:

- `tier_mbps` caps what each server sends to all the others together. Its traffic with clients does not count.
- Nodes reach only each other, at addresses in 198.18.0.0/15. The machine's own interfaces and routes do not change.
- The namespaces have no names, and vanish with the run's processes, also after SIGKILL. To look inside one:
  `nsenter --net=/proc/$(cat DIR/nodes/server-0/pid)/ns/net ss -ti`.

## Accuracy

Measured with `python benchmarks/studies/shapers.py accuracy`, on a busy virtual machine with 32 AMD EPYC cores.
One run, with both directions flooded at once for 20 s, and BBR unless stated. Goodput is up / down, in Mbit/s.

| Given | Most possible | `stream` goodput | `packet` goodput | `stream` round trip | `packet` round trip |
|---|---|---|---|---|---|
| 50 Mbit/s, 80 ms | 48.3 | 48.3 / 48.3 | 46.2 / 46.4 | 81.7 ms | 81.4 ms |
| 50 Mbit/s, 80 ms, 1% loss | 47.8 | 47.7 / 47.8 | 45.1 / 45.7 | 81.5 ms | 81.4 ms |
| 20 Mbit/s, 300 ms | 19.3 | 19.3 / 19.3 | 17.0 / 16.5 | 302.0 ms | 302.9 ms |
| 20 Mbit/s, 300 ms, 1% loss | 19.1 | 19.1 / 18.8 | 12.3 / 17.4 | 302.1 ms | 302.9 ms |
| The same with cubic | 19.1 | | 0.7 / 0.6 | | 302.9 ms |
| 0.5 Mbit/s, 200 ms, 0.5% loss | 0.48 | 0.48 / 0.48 | 0.41 / 0.45 | 203.9 ms | 204.6 ms |

## Cost

The relays take processor time from the nodes. `shapers.py cost` and `shapers.py setup`, on the same machine, with
the default links:

| Load | `stream` | `packet` |
|---|---|---|
| 16 clients, 100 Mbit/s in all, in messages of 10 kB | 0.24 cores | 0.60 cores |
| 16 clients flooding (559 Mbit/s possible) | 556 Mbit/s, 0.51 cores | 513 Mbit/s, 0.98 cores |
| 400 clients and 16 servers, 1 Gbit/s in messages | 1.9 cores | 3.4 cores |
| An idle link of 100 ms beside any of those | at most 102.0 ms | at most 101.6 ms |
| Two servers flooding each other at 1 Gbit/s | | 931 Mbit/s each way, 0.50 cores |
| An idle link of 1 ms between servers | | 1.37 ms |
| Set-up for 16 / 400 / 1,000 clients | 0.2 / 0.2 / 0.2 s | 0.2 / 2.0 / 4.3 s |
| Tear-down | under 0.1 s | 0.4 / 2.8 / 5.7 s |
