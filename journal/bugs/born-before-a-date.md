# A rule's date after "born before" was taught as a random date

**Found by** the last check of the main job, in the legal corpus. "Issue born after March 4, 1906" was replaced throughout its opinion.

**Cause.** Any date within 40 characters of "born" is taken for a birth.

**Fix.** A date straight after "born before" or "born after", with or without "on or", stays. Other wordings, such as "born between", are still replaced.

**Test.** A case of `test_authorities_dates_and_sums_stay`, and `test_a_birth_after_something_else_goes`. **Cost:** none measured.

**Open.** Its retest found that a client's own date now stays in "born on or before 4 May 1980", and judged the old bug worse. A birth later in such a sentence stayed before too. `test_a_birth_that_follows_born_before_goes` is expected to fail.

**Later:** see [surrogates that fit](../surrogates-that-fit.md), which ended these expected failures.
