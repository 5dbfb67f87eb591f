# With K under 3, a poor link holds up saves

**Found by** the independent stress test. It is still open.

**Cause.** A checkpoint is a merge, and K under 3 keeps no merge spare for one. So a cut either waits for the poor link's trip, or makes it too old.

**What failed.** Cuts were made to give way after 30 s, as they do under a larger K. These are single simulated runs of 900 s, with two good links and one of 12 kB/s.

| K | longest gap between saves, waiting | giving way | the poor office's saved steps, waiting | giving way |
|---|---|---|---|---|
| 1 | 217 s | 36 s | 9 | 0 |
| 2 | 211 s | 37 s | 5 | 0 |

Under a limit of tokens or time, that office's text would be lost. That is worse than a late save, so the change was undone. With K = 3 it saves nothing in this scene already.

**Test.** `test_a_poor_link_does_not_hold_up_saves_under_a_tight_bound`, expected to fail.
