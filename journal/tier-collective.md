# The tier's collective

gloo has since given way to [mutual TLS](tier-transport.md).

## The problem

Sixteen servers close about ten versions a second, and backward passes wait for each. The replicas must
stay bit-identical on unlike processors, and the loss of a server must free the others at once.

## Two hops, or three

A step is two direct exchanges: each server receives everyone's gradient for its own span, and they swap
the new spans, each with its squared norm. If the norms show that the gradient needed clipping, those spans
are thrown away and a third exchange carries the right ones. A ring takes 30 hops. Clipping by the previous
step's norm would never need a third, but two servers would then not give the result of one.
The figures below are for three.

`benchmarks/studies/tier_step.py` on 16 virtual machines, 2 ms or more apart, whose traffic goes through
tunnels on their own cores. Median milliseconds. The step includes the optimizer; the all-reduce does not.

| exchange | weights | step | gloo's all-reduce, same run |
|---|---|---|---|
| gloo's all-to-all (513ceb5) | 100,000 | 18 | 61 |
| | 1,000,000 | 43 | 96 |
| receives, then sends | 100,000 | 30 | 140 |
| | 1,000,000 | 59 | 158 |

The network was twice as slow in the second run, so this ranks each against the ring and not against
the other. On loopback with 4 servers, where hops are free, the all-reduce won: 2.3 ms against 3.5,
and 23 against 71 at 4,000,000 weights.

Side by side under the packet shaper (1 Gbit/s, 1 ms), two runs each:

| servers, weights | gloo's all-to-all | receives, then sends |
|---|---|---|
| 2, 164,000 | 18.1, 19.3 | 14.0, 13.7 |
| 2, 2,000,000 | 163, 174 | 97, 101 |
| 8, 100,000 | 15.6, 14.2 | 12.7, 12.5 |

The likely cause is that the all-to-all queues its "ready to receive" behind its own data, so a link's
two directions take turns. We feared that many calls from Python would lose that gain to the interpreter's
lock; with a busy thread beside them the figures barely moved.

## What failed

- **torch's `TCPStore`.** It listens on every interface unless handed a socket. Its client asks DNS for the
  name of each address, and a 16-server meeting stalled past its 3 s timeout within six tries. It also
  outwaits its timeout on a paused leader. With `address_book.py`, 150 meetings in a row passed.
- **Waiting inside gloo.** It has no abort. A receive that times out cuts every connection, and we use
  that, but a race test showed that it does not always wake a transfer that is under way: `close` then
  hung. So gloo is called from a thread that can be left behind until its timeout. For the same reason
  a peer that dies in mid-message may be noticed only by the control connection, or at the timeout.
- **A thread that returns from gloo while Python exits** aborts the process. Groups close themselves at exit.

With 16 processes on one machine and a 3 s timeout, they met in 0.3 s; every survivor raised within 0.2 s
of a kill, leader or not, and within 3.2 s of a pause; and all exited normally.

## No NCCL

A GPU's tensors go through host memory and gloo. NCCL binds by interface and not by address, and by
default ends the process on a timeout. It needs two GPUs even to be tried, and we have not tried it. On a
1 Gbit/s tier the network should dwarf the copy to the host. A tier on a much faster fabric should revisit this.
