# Pruning went on after `status` said stopped

- **Found by** an earlier test of the documented backup. The store changed after 22 of 40 stops.
- **Cause.** Each server pruned on its own timer, up to 3 s after the last commit.
- **Fix.** The leader has every live server prune before it commits an ending, and nobody prunes while there is one.
  Repair may still add a copy, under a draft name that is renamed when whole.
- **Weighed.** Only not pruning after the end leaves a race with a server whose view is a second old.
- **Test.** `tests/server/test_upkeep.py::test_pruning_is_over_before_an_ending_and_does_not_go_on_after_it`.
- **Afterwards.** With three servers and a checkpoint every 0.5 s, no store changed in the 4 s after any of 15 stops.
- **Cost.** An ending waits for the servers' answers, at most 5 s. A server that was down at the end keeps its old copies
  until the job is resumed, unless they leave no room for the kept ones
  (`test_copies_that_are_not_kept_make_room_even_after_the_end`). One whose disk takes longer than those 5 s may still be removing copies that are not kept.
