# A disk that had been full once was judged more strictly for good

**Found by** reading.

**Cause.** After a refused copy, a server calls its disk full until that has room for the whole job. It never forgot the refusal, so `status` could later name a disk that took every copy.

**Fix.** It forgets the refusal once the disk has had that room.

**Test.** `test_a_disk_that_refused_a_copy_is_full_until_it_has_room_for_the_job`.
