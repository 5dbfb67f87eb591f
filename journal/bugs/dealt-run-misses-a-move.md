# A run was resumed with text that had been moved to an excluded folder

**Found** while [moves](moves-were-guessed.md) were fixed for clients.

**Cause.** A deal keeps no lines of its files, so an edited and renamed file was like none of them.

**Fix.** A run is not resumed if a dealt file is nowhere in the open, and a closed file of its format is newer than the deal.

**Test.** `test_a_dealt_run_sees_a_file_that_is_edited_renamed_and_excluded`.

**Cost.** A file that was only deleted must then be put back. A run that is under way still went on with what it dealt.

**A failed attempt at that.** The run watched its corpus. On an exclusion it hid each share, and wrote one with just the documents that kept files still held, so that the clients withdrew the rest.
That withdrew the excluded file, but also all the text of a kept file that had only gained a line. A deal would have to record the files of each document.
[It now does](dealt-text-outlived-its-exclusion.md).
