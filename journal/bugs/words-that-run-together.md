# Words that run together hid births, and became names

**Found by** the independent test of offices. A birth stayed real under `DateOfBirth`. `getMatterStatus(matterType)` was taught as a call of two surnames.

**Cause.** No rule parted a word at a capital, and a word in no dictionary counts as a name.

**Fix.** A birth's label may have other words before it. A key, or a word in camel case, is not guessed at if its parts are ordinary words and not all names. It still goes if it is listed, or is a name elsewhere in its document.

**Test.** `test_a_birth_is_known_by_a_label_whose_words_have_run_together`, `test_a_programs_own_words_are_no_names`.

**Cost.** A key such as `brown_file` stays, unless Brown is found elsewhere.
