# A slow disk with the only copy could never give it

**Found by** the independent retest of the fix for hung disks, which caused it. Each read took 25 s. The job waited for ever, and `export`, `backup` and `fetch` always failed.

**Cause.** Every try had the same limit, and the read that ended after it counted for nothing.

**Fix.** The limit grows by twice the time of the last good read, also of one that nobody waited for. A server reads its copies all the time, so it soon knows. A hung disk ends no read, and keeps its short limit.

**Rejected.** Doubling the limit at each try, since a hung disk would then hold up each command longer than the last.

**Test.** `test_a_slow_disk_is_given_as_long_as_its_last_read_took`.

**Then.** A command could still fail once if the disk had only just turned slow, or the server had just started. Asking again with twice the patience never ends if the disk has really hung, and any bound on it only moves the limit.
What tells the two apart is whether bytes arrive. So a read that somebody waits for goes a MiB at a time, and is given up only when a whole limit passes with none. A disk that hangs midway is noticed after up to two limits.

The old test of that case blocked the whole read, which no rule could tell from a hang. `test_a_disk_that_has_just_turned_slow_serves_its_first_request` now lets a limit pass for each piece.
