# Renumbered and copied files had their lines taught twice

**Found by** the third independent test of the offices. Twenty files were renumbered, or copied and then deleted, with a reread after each step. At their next edit, 149 of 160 unchanged short lines were added again.

**Cause.** Short lines are known by their file's first name. After following renames, the search for edited files looked up the old files under their new owners' first names, which came with the fix for a rename with an edit. And a copy that was already known did not take the first name of its original when that went.

**Fix.** That search uses the first names from before the reading. A copy that taught nothing takes its original's place. Both first cases hold, as do 53 seeds of the finder's random edits.

**Tests.** `test_files_that_take_each_others_names_keep_their_lines` and `test_a_copy_takes_the_place_of_a_file_that_goes`.

**Cost.** The manifest lists renamed files twice.

**Retest.** The fix left gaps, and [versions](short-lines-had-no-history.md) have replaced its part for prose.
