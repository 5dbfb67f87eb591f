# After a recovery, a diverged job handed over its ruined last checkpoint

**Found by** the second independent test of the operator's tools. After `recover --checkpoint 6` the job diverged, `status` named checkpoint 4 as the best, and `export` and `fetch` gave checkpoint 12, at a loss of 3.85 against checkpoint 6's 1.57.

**Cause.** The history inside checkpoint 6 was written before it was scored, and named a best that had since been pruned. The commit record lets the newest stand in for a checkpoint that it does not list.

**Fix.** A generation begins by dropping a best or rival that is not kept. The start takes the best's place, is scored again, and must beat the base.

**Tried.** With the base in the best's place, a start that only one office had scored gave way to a far worse checkpoint that all had.

**Test.** `test_a_best_that_a_backup_lacks_gives_way_to_one_that_can_be_had` and the one after it. The first case, at a rate of 3, named and handed over checkpoint 6. At its own rate of 1 the job had recovered, and never diverged.

**Cost.** One evaluation after such a recovery.
