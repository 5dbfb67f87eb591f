# A later job awaited a place that was no share

**Found by** the independent test of [the fix before](later-job-lacks-a-share.md). The job never ended. It awaited an emptied inbox, a blank folder that was copied with its time, a shortcut to a renamed folder, or a lost share that `archive/` excluded.

**Cause.** An empty folder counted as a mount point if its time was before the last reading of any file, and a withdrawal reads files too. Every broken link counted as a share, and none as a folder.

**Fix.** A folder is compared with the first reading of its own files, and the time of its inode counts too, which no copy keeps. A broken link is not awaited if it leads into a folder of the data that is in sight. One whose name is no document's is a folder to the patterns.

**Tests.** `test_a_later_job_awaits_no_folder_that_was_emptied_before_a_withdrawal` and the three after it.

**Cost.** A broken link that leads out of the data folder is still awaited, and named.
