# A best checkpoint with no good copy stayed in the record for good

**Found by** the independent retest of held checkpoints. With the best damaged on every server, offices were asked to score it again and again, an ending handed it over though nobody could export it, and every `backup` exited 2.

**Cause.** Only a later, better checkpoint took one out of the record. Nothing told "out of reach" from "gone".

**Fix.** A server can be asked whether it is sure that it has no good copy. It is not if its disk gives an error, or if it stored the copy and its folder is missing. When every server in the roster is sure, the checkpoint is lost.

- The leader looks every 10 s, and reads an earlier checkpoint before it hands that over. On a loss it regroups without it, as after a recovery that lacks the best, and the notice names it from then on.
- The checkpoint that takes its place is now compared with the base at its first score. It could end a job as complete before.
- `Commit.lost` lists it, so servers and backups leave what they have of it.
- `backup` asks the same question, since an ended job has no leader. It names the checkpoint and exits 0.

**Tests.** `tests/server/test_lost_checkpoints.py`, and `test_a_ruin_that_takes_the_place_of_a_lost_best_is_still_compared_with_the_base`.

**Not changed.** An ended job keeps a lost checkpoint listed, so that a copy from a backup can be put back. The checkpoint that a job starts from is never given up without `recover --checkpoint`.

**Cost.** One regrouping for a loss. A leader that lacks a kept best asks the others every 10 s. An ending that hands over an earlier checkpoint reads it first, for at most 5 s.
