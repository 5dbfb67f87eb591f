# A cross under "No" counted as one under "Yes"

**Found by** the independent retest of the readers. `--reread` kept a form's old answer after its cross had moved, and of three forms with different crosses only the first one's table was learnt.

**Cause.** A line's digest ignored tabs, and only they tell the columns apart.

**Fix.** Two or more tabs within a line count, as [a sign](reread-ignores-signs.md) does.

**Test.** `test_a_cross_that_moves_to_another_column_counts`.

**Cost.** Such lines have new digests, and lines that differ only in the tabs that align them are no longer repeats.

**Open.** The last retest found that empty cells at the start of a row still do not count. Counting leading tabs was not tried, since every indented paragraph would then differ from its plain copy. `test_so_does_one_in_a_row_with_no_label` is expected to fail.
