# An upgrade filled a tight disk under SQLite

**Found by** the independent retest of [the fix for a full disk](sqlite-on-a-full-disk.md). With 4 MB free, a cluster of 0.3.0 could start no server, and `status` and `revoke` failed.

**Cause.** Opening the leases reserved their whole log, which takes 10 MB with the pages of an older file. The failed write kept what it had taken, and failed every use of leases.

**Fix.** The room is taken only if at least as much stays free. Otherwise nothing is written, and the next process that opens the file tries again.

**Not chosen.** Ignoring the failure. The attempt would still fill the disk under other writers.

**Cost.** Until the room is taken, the log grows with each renewal, as in 0.3.0.

**Test.** `test_old_leases_take_their_room_only_once_the_disk_can_spare_it`.
