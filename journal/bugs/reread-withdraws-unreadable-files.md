# A reread withdrew the text of files that could not be read

**Found by** the independent test of the offices. A linked share was away during one start with `--reread`. All 60 of its notes were withdrawn for the rest of the job, which still ended as complete.

**Cause.** Whatever was not read counted as deleted.

**Fix.** The snapshot records what each file held. A file that is there and unreadable, lies behind a broken link, or lay in a folder that was a mount point and is now empty, counts as holding that still. So does a file that has not changed. Refusing the reread was rejected: exit 2 is never restarted. Treating every emptied folder as away was rejected too, since people delete a matter's files and leave its folder.

**Test.** `test_text_that_cannot_be_read_today_is_kept_until_it_is_deleted`.

**Cost.** About 14 more bytes a line in the snapshot's manifest.

**Retest.** The first fix also kept the text of a file that was wholly struck out, marked as deleted or labelled as bad. Those reasons now count as a reading (`test_a_file_whose_text_is_all_struck_out_loses_it`).
