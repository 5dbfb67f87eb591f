# A share that was away cost an office its later parts

**Found by** the independent test of the offices. After a restart with the share away, the job completed with 138 of 403 documents, and `--reread` added none. An outage during the first reading did the same.

**Cause.** The rest of a reading was a reread of whatever could be seen. Files were stamped in a walk of their own, and a stamp counted as a reading.

**Fix.** The manifest lists the pieces that are owed and the files that were missed. Text stays pending while a file that may hold it cannot be read. See [the rules](../what-a-reading-owes.md).

**Tests.** `test_later_parts_wait_for_a_share_that_is_away_at_a_restart`, `test_files_whose_share_drops_out_during_the_reading_are_awaited`.

**Cost.** A share that never returns leaves the job incomplete, unless it is excluded.
