# A client that stays reread its folder at a later resume

**Found by** the third independent test of the offices. `client --stay --reread` was started after the job's end. At the operator's `resume` it withdrew 20 notes that were out of the folder for a moment, and taught a later file.

**Cause.** Standing by threw away the reading made at the start, and kept the option. Sitting out after an error did the same.

**Fix.** While a reread is owed, its reading is kept until the job accepts it or another job begins. The first case holds.

**Test.** `test_a_reread_after_the_end_is_of_the_folder_at_its_start`.

**Cost.** The text waits that long in a file with no name. If that reading is unusable, the client must be started again.
