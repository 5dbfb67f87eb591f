# Rows under a merged Excel cell lost it

**Found by** a review of the readers. An instruction that was merged down several rows was learnt only with the first.

**Cause.** Excel stores the value in the first cell alone.

**Fix.** Below the header, each row that has anything of its own gets the shown text of that cell.

**Test.** `test_a_cell_that_is_merged_down_belongs_to_each_of_its_rows`. No cost.
