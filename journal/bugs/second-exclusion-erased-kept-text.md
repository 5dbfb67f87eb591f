# A second exclusion erased the text of a kept, renamed file

**Found by** the third independent test of the offices. 0.3.0 did not have it.

**How it showed.** A final version was renamed, a new file was sealed, and another was excluded. Once the draft was excluded too, none of the 46 lines that it shared with the final was taught.

**Cause.** The first withdrawal recorded the renamed file with only the lines that it had sought there. The second took that record for the whole file.

**Fix.** A file in which text is found is recorded with all that it has of the job's text. So is one that turns up on a share.

**Test.** `test_a_renamed_file_keeps_all_its_lines_through_two_exclusions`. The random histories had too few withdrawals to show it. `test_many_withdrawals_in_a_row_spare_what_has_moved` now does, in 6 of its 8.

**Cost.** The manifest lists that file's lines twice until a reread.
