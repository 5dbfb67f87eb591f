# Excluded files were taught, and innocent ones withdrawn

**Found by** the independent test of the offices. A file that was saved during the reading could not be excluded. An edited file that was moved passed for its twin in size and time. After `cp -r` and one rename, all 120 files went for the rest of the job.

**Cause.** Moves were traced by names, sizes and clocks, and a withdrawal could not be undone.

**Fix.** Text in doubt stays only if a kept file holds it, and unlearnt text that comes back is taught. See [the rules](../what-a-reading-owes.md). A first version let a file on a share that was down vouch for its lines. The random histories showed the leak, in 2 of 40 seeds.

**Tests.** `test_an_edited_file_is_withdrawn_whatever_its_twins_and_its_clock`, `test_text_that_moves_in_the_open_stays_and_can_be_excluded_there`, `test_excluded_text_that_comes_back_is_taught_unless_it_was_learnt`, `test_a_file_that_left_a_share_can_be_excluded_while_that_is_down`.

**Cost.** A reading also lists the excluded and hidden folders. Training pauses while new and changed files are read to settle a doubt.
