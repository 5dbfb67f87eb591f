# An office on a very poor link taught nothing

**Found by** the independent check of leads from reading the code.

**How it showed.** An office with 0.2 Mbit/s and tensors of 512 KB had every trip dropped as stale. A job of 145 s ended at its limit, and did not name it.

**Causes.**

- A version waited 0.75 s for a gradient, and twice as long after each drop. This office needed 42 s, so it would have taken six trips of a minute each to get one through. The first result then reset the wait.
- A server counted the bytes that it had written, and not those that had arrived. So a download could look silent while buffers drained.
- Merges used up two thirds of K at once, and three checkpoints the rest. A trip that took over two minutes lost its client half every time. The simulator showed that once the first cause was gone.

**Fix.** A version waits while the link carries bytes, unless the office's last gradient came within its hold. So [one outage of a quick office](../holds.md) still costs only a hold.
Once a slow office has lost a half, merges wait for it from the start, and all K are left to checkpoints. A server's slow offices rest for longer the more there are. An ending at a limit names each office that taught nothing.

**Cost.** Everyone waits. In the first case the poor office now saves one step, and the others 205 where they saved 283. Four good offices in the simulator, for 900 s, one run each:

| poor offices | their steps, before | after | the others' steps, before | after |
|---|---|---|---|---|
| 1 | 1 | 4 | 2,376 | 1,997 |
| 4 | 0, 1, 1, 1 | 2, 4, 4, 7 | 2,120 | 1,508 |

Each server has that allowance, so poor offices at many servers cost more. That was not measured. While such an office has a trip under way, only checkpoints merge.

**Left.** The wait also [held up checkpoints](poor-link-under-a-tight-bound.md). The first trip of a session can still lose its client half, as does any that outlasts K checkpoints. A box that computes for over 10 s with no bytes flowing still relies on the doubling.

**Tests.** `tests/protocol/test_poor_links.py`. The count of delivered bytes and the shared rest have no test of their own.
