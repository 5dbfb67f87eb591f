# A poor link held up saves

**Found by** the independent stress test, with K under 3, and by the retest of [the wait for poor links](poor-link-taught-nothing.md), which had 128 s between two checkpoints.

**Cause.** A checkpoint is a version and a merge, so it makes every trip older. No version was kept spare for one, nor any merge with K under 3. An idle tier also waited for every contribution before it cut.

**Fix.**

- Whatever K is, a checkpoint waits 30 s for a poor link and no longer. It makes a trip too old only if a whole step has waited that long, so the trip gets through once the others have none to save.
- A slow trip's last versions are kept for the checkpoints that it is expected to outlast.
- An office that the tier has waited for sends two trips at a time. With a window of 10, its own queue had made a trip of 9 s take 45.
- Only an office whose first answer was slow, or that was dropped twice in a row, counts as poor. Before, one late gradient was enough, which undid [the short hold](../holds.md) for a link that falters. That is the likely cause of [the loss in `fleet`](../cost-of-the-fixes.md).
- At a limit, the job waits for the trips of an office that has got no step through, and gives it one more if they are lost. That step comes at the schedule's lowest rate, so the ending still names the office.

**What failed.** During one slow trip the others can make only K steps. So they either wait, or their steps grow. The second was built: the waiting version took all their gradients.
These are single runs on real nodes with pythia-14m and one poor link.

| | the others wait | their step grows |
|---|---|---|
| 0.25 Mbit/s: largest version, in trips | 6 | 51 |
| held-out loss, from 4.190 | 4.013 | 4.015 |
| 0.08 Mbit/s: largest version | 6 | 175 |
| longest pause before another office's step | 19 s | 1 s |
| held-out loss, from 4.277 | 3.700 | 3.738 |
| another office's answers, of 72 | 72 | **51** |

A wrong answer is worse than a wait, so it was left out. Letting the poor office go last was not built: under a limit, all its text would come at the lowest rate.

**Cost.** Under a limit with K under 3, an office whose trips outlast K checkpoints now saves only at the end. In the simulator it had saved 5 to 9 steps in 900 s, with over 200 s between saves.

**Left.** The others still stand idle for part of a slow trip. A job can pass its limit by one or two of that office's trips.
To hang up on it at the limit was not built: it would lose its unmerged steps, and the job would still wait for its last score.

**Tests.** `tests/protocol/test_poor_links.py`, and `test_a_poor_link_does_not_hold_up_saves_under_a_tight_bound`.
