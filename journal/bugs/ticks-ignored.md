# A ticked and an unticked line counted as the same

**Found by** the third independent test of the offices. A reread ignored a corrected tick, and at a first reading "☐ Has been convicted..." was dropped as a repeat of "☒ Has been convicted...".

**Cause.** [The fix for signs](reread-ignores-signs.md) listed a few of them.

**Fix.** Unicode's blocks of currencies, mathematics, arrows, shapes and pictures count, as do symbol fonts' private characters and an en dash before a figure. The first case holds.

**Test.** `test_lines_that_differ_in_a_symbol_are_no_repeats`. **Cost.** A passage that recurs under another shape of bullet is learnt again.
