# A full disk under SQLite paused training

**Found by** the independent retest of the servers' fixes. Training stopped 12 s after the disk had filled.

**Cause.** Each renewal of a lease made SQLite's log longer, until that had 4 MB. So on a young cluster's full disk the leases failed too, which is an outage.
And a cluster's only server made way when it could not commit, though there was no other to make way for.

**Fix.** The file of leases has small pages, and takes its whole log when it is made. A server with no others rides out refused commits, as several do.

**Cost.** 1.3 MB from the start, or 10 MB for a file of 0.3.0, whose larger pages the fix at first overlooked. A file system that copies on write still needs free space to overwrite.

**Tests.** `test_leases_need_no_more_of_the_disk_than_the_first_one_took`, and the lone case of `test_a_leader_that_cannot_commit_makes_way_only_if_another_could`.
