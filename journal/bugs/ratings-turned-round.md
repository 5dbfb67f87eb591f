# Ratings were turned round, or passed over (W10, KW16)

**Found by** the independent test of offices, and a trial of public bug reports. `negative_feedback: true` was taught as good, and `is_rated: false` as bad: 13 of 13 such rows. A correction of "No" was dropped, and the wrong answer taught by heart. Pairs of "True" and "False" taught only "True". A hidden column of ratings made bad answers plain.

**Cause.** A field was known by one word anywhere in its name. That guess was safe while it could only leave a row out, and was kept when ratings began to sign gradients.

**Fix.** Only a whole, known name with a value of its own shape is feedback (`ratings.KNOWN`). Any other name with a word of rating in it holds its row back, and so do a hidden rating, a flag in place of a correction, and a rating inside an object of another name. "True" is a flag only beside another answer.

Holding back every unread yes or no was rejected. Exports have `pinned`, `archived` and `stream`, and with no option to rule on a field, the only cure would be to delete it. So `"x7": false` is still taught, and its field is named. The word "bad" holds a row back under any name.

**Test.** `test_no_drawn_rating_is_turned_round_or_passed_over` draws 3,000 names and values. It found two gaps in the first version of the new rule: `negativeQuality` and `likedFlag`.

**What the fix broke.** Its independent check found that words were sought inside others, so that a column such as Restraining Order or Bad Debt held back every note of a case list. Those words now have bounds, and beside a note only words of rating and of training count. It also found "Looks good to me" taught as the better answer, as in 0.5.0. A correction of only such words is now held back, and so is one in a row that calls its answer right. A remark in other words is still taken for an answer.

**Cost.** Rows with such a field as `dislike_count: 0` or `correction: No` are now held back until it is renamed or emptied. A remark under `correction_note` is no longer bad feedback.
