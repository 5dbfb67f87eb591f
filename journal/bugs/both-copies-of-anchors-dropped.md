# The tier dropped both copies of an office's anchors

**Found by** the simulator's offices that keep hours, at seed 562, and by the independent test of upgrades, with a paused server. In the first, nothing trained again. In the second, a sound model was withheld.

**Cause.** Of two servers with an office's anchors, the leader noted that the older must drop them at the next version. If a recall made that server the newer meanwhile, both dropped them. The office counted as recalled, and was not asked again.

**Fix.** The leader keeps no such note. It works out who has the older ones as it closes a version, and spares those of an office that is being recalled. If the holder loses them, another server's stand in.

**Tests.** `test_hours_that_need_their_exact_timing` and `test_a_recall_at_the_server_with_the_older_anchors_leaves_one_copy`, in `tests/protocol/test_crew.py`.

The first also has four smaller finds of the simulator:

- **Seed 119.** A job without turns gave its only scorer a minute to return, and then withheld the model as unscored. It now waits half a grace for one score.
- **Seed 182.** A stop waited 15 s for offices to return, after the 10 s that it took to notice that they had gone. The wait now counts from when they fell silent.
- **Seed 500.** The leader withdrew only the anchors that it knew of, and not the first few of an office that left during a stop. Real servers drop those by the roster anyway. It now withdraws those of every office that has left.
- **Seed 1907.** A reread's withdrawal went out after the next recall, and the office was then taken to have no room. One whose anchors went by the leader's order is now recalled again.
