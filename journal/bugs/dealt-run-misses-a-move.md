# A run was resumed with text that had been moved to an excluded folder

**Found** while [moves](moves-were-guessed.md) were fixed for clients.

**Cause.** A deal keeps no lines of its files, so an edited and renamed file was like none of them.

**Fix.** A run is not resumed if a dealt file is nowhere in the open, and a closed file of its format is newer than the deal.

**Test.** `test_a_dealt_run_sees_a_file_that_is_edited_renamed_and_excluded`.

**Cost.** A file that was only deleted must then be put back. A run that is under way still goes on with what it dealt.
