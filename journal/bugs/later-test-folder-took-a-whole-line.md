# A test folder that was given later took a whole line

**Found by** the independent test of [the fix before](copies-of-test-text-are-learnt.md). A test paragraph shared a line with other sentences. Those were erased with it, and `--reread` did not bring them back.

**Cause.** A line is erased whole, and nothing was prepared again. A reread did set the copy apart, but then took those breaks for a rewrap, and undid them.

**Fix.** Such a line is recalled, as one with a newly listed name is. Copies are set apart again after a rewrap is undone. The recall alone was tried first, and restored nothing.

**Test.** `test_a_later_test_folder_takes_only_its_own_words_from_a_line`.

**Cost.** The other words are new lines, so they are taught even if the old line had been, as after an edit. If their file has been changed or renamed, they wait for `--reread`.
