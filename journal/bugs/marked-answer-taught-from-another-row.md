# An answer that was marked off was taught from another row of its log

**Found by** the independent test of offices. A flagged answer was taught if the log was newest first, and one with `rating: 1` in either order.

**Cause.** Only the rows already passed counted, and not those that were held back.

**Fix.** A skipped row carries its chat, and the reading strikes that answer in all of the file.

The first version forgot the row's `documents`, and so struck every other case with that question and answer. Its independent check found that.

**Test.** `test_an_answer_that_is_marked_off_is_learnt_from_no_row_of_its_log`.

**Cost.** A corpus that `run` deals out still obeys such marks only in their order.
