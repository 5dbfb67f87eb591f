# Link shapers

Every claim about overlap is a claim about links, so the links have to be right. The kernel that we develop on has
no netem, and the demo has to run without root. So there are two shapers, and `benchmarks/studies/shapers.py` checks
each against what it was given. All figures are single runs on a shared virtual machine of 32 cores.

## Streams or packets

A proxy cannot lose a packet. It imitates what BBR cannot avoid: a lost segment is sent again a round trip later,
and the bytes behind it wait. Goodput in Mbit/s, up / down, both flooded at once:

| 20 Mbit/s, 300 ms | stream | packet, first run | packet, second run |
|---|---|---|---|
| BBR, no loss | 19.3 / 19.3 | 18.0 / 17.6 | 17.0 / 16.5 |
| BBR, 1% | 19.1 / 18.8 | 15.8 / 17.1 | 12.3 / 17.4 |
| cubic, 1% | not modelled | 0.7 / 0.8 | 0.7 / 0.6 |

With one direction flooded, BBR at 1% carried 17.2, 17.8, 18.0, 18.5 and 18.6 over five seeds. We did not find out
why one direction fell to 12.3. The stream shaper flatters a full link, by 4-6% at 80 ms and by 7% or more at
300 ms, and would hide a socket that was left on cubic. It is the default because it needs no root. Published
figures use packets.

## What a packet costs

The worry was that Python would be too slow, and that the relay would have to be C. Under load a relay spent only a
third of its time outside the kernel (0.28 of 0.78 cores at 18,700 frames a second), since a write to a TUN
device runs the receiver's TCP. C could save about a third, and would need a compiler. We did not build it.

Fewer frames save both parts. With segmentation offload, the kernel hands over a run of segments as one frame. The
relay still charges each 1,500-byte packet its headers, and draws loss and tail drop for each, by cutting the frame.
The one difference is that a run arrives with its last packet, as it does behind a network card that coalesces.

| Flood | A frame a packet (`TUN_F_TSO4` off) | Offload |
|---|---|---|
| Two servers, 1 Gbit/s each way (1,931 possible) | 823 Mbit/s, 1.00 cores | 1,871 Mbit/s, 0.50 cores |
| 16 clients of 35 Mbit/s | 493 Mbit/s, 1.49 cores | 494 Mbit/s, 0.94 cores |
| 400 clients of 2.5 Mbit/s | 930 Mbit/s, 6.35 cores | 930 Mbit/s, 4.54 cores |

Without offload the servers' links miss their rate, so it stays.

## How many relays

The first version (0f7ade2) gave a relay 100 clients, and slept 1% of a round trip after every turn, even when it was
behind. The second (abf1261) starts half the square root of the number of clients, and sleeps only for what is left of
a turn of 0.5%. The load generator changed from threads to one loop at the same time, which may explain part of the gap.

| Packet shaper: goodput, round trip of an idle 100 ms link, cores | First | Second |
|---|---|---|
| 16 clients of 6.25 Mbit/s | 100, 104.3 ms, 0.35 | 99, 101.4 ms, 0.62 |
| 16 clients of 35 Mbit/s | 440, 119.2 ms, 0.72 | 494, 101.5 ms, 0.94 |
| 400 clients of 2.5 Mbit/s | 972, 122.2 ms, 3.49 | 930, 101.4 ms, 4.54 |

The second costs more, and won: a delay that grows with load would count against whichever mode sends more.

## What went wrong

- Tear-down took 14.6 s for 400 clients and 23.7 s for 1,000, because the kernel waits on each TUN device that it
  closes. Closing them from a thread each took 1.6 and 3.6 s (2.8 and 5.7 s with more relays on a busier machine).
- The proxy first ended a connection as soon as a write failed. That threw away a server's last message while it was
  still crossing the other way. Now only a close that has crossed the link ends it.
- A link of 1 ms measures 1.37 ms, and it was 1.48 ms before the relays asked for no timer slack. We do not subtract
  the excess, so that the tests can assert that nothing ever arrives early.
