# Three rare ways in which a recovery lost a best or a hold

**Found by** the life cycle's simulator, in 3 of 9,000 new stories. None was shown on real processes.

| how it showed | cause | fix |
|---|---|---|
| The only copies of the best were pruned. | An older folder listed a lost best again, behind the back of the scores. A step back then cleared its mark as lost. | Only a leader takes a lost checkpoint back. |
| A diverged job's model became its ruin. | A step back marked the best as lost, since it had been when the newest was saved. The verdict had taken it back since. | Such a verdict stands. |
| An earlier job's model lost its hold. | A recovery that a save overtook put that job's settings back, and left the order that it had restored. | Settings go back only with their job's record. |

**Cost.** None.

**Test.** `test_a_recovery_keeps_a_best_that_was_lost_and_a_hold_that_it_restored`, which also puts each fault back.
