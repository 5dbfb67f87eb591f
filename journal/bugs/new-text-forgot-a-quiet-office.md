# A job of new text lost the answers of an office with nothing new

**Found by** the independent check of leads from reading the code.

**How it showed.** Two offices added notes, and a third added nothing. Its fees fell from 72 right of 72 to 1, 6, 34 and 12 in four runs, and the model was handed over.

**Cause.** An office replayed a share of its own new text. But it is everyone's new text that wears its answers away. One new line was as bad as none.

**Fix.** Unless the job sets `train.replay`, an office replays [at least a part](../new-text.md#the-least-replay) of its old prose, and of its old answers. The same case then gave 72 of 72.
A restart among an office's parts also drew the replay again, from the new text that was left. What was drawn is now owed like new text.

**What failed.** At first each reread drew that part again, so three rereads replayed nearly everything. The independent retest found it. Now only a file's first reading in the job counts.

**Not chosen.** Anchors for the quiet office. They have no labels, do not hold the offices' layers, and do nothing for an office with one new line.

**Cost.** A job of new text costs at least a quarter of a whole one, and saves nothing at an office with under 130,000 characters. A job that 0.3.0 stored has `replay = 0.75`, and keeps the old rule.

**Tests.** The two `test_by_default_` tests in `tests/records/test_new_text.py`, and `test_replayed_text_that_a_restart_left_unprepared_is_still_taught`.

**A bug of the fix,** found by the independent test of the servers' fixes. A leader of 0.3.0 reads the unset `train.replay` as 0.75, so each upgraded server took the job for changed, and exited 2.
A server now takes its leader's share where its own copy has none. Test: `tests/server/test_older_leader.py`.
