# A reread kept covered text, and all of an old share

**Found by** the independent test of offices. A paragraph under a black box was still sent. So was a whole share after its office had chosen one folder of it. The review showed the folder as it was, while a waiting client kept an earlier reading.

**Cause.** A file that may conceal text counted as unreadable. A listing was not tied to its path, so another folder looked like a share that is down.

**Fix.** Those files count as read. The listing has its path. `check --reread` compares the folder with what a waiting client has read.

**Test.** `test_a_reread_withdraws_a_file_that_may_now_conceal_some_of_its_text`, `test_another_folder_takes_the_place_of_a_whole_share`.

**Cost.** A listing of 0.5.0 has no path until its first reread.
