# A reread ignored corrections of case and punctuation

**Found by** an earlier review, and known in release 0.3.0. "us" corrected to "US" was still taught as "us".

**Cause.** A line is known by its words, so that a quotation of it is a repeat.

**Fix.** The digests stay, so stored snapshots do too. The manifest also keeps a checksum of each taught line as it was spelt. A line that no file spells so any more is erased and taught again.

**Tests.** `test_a_line_is_taught_as_it_was_last_corrected` and the two after it.

**Cost.** About 19 bytes a line in the manifest.

**In a later job.** A job of new text still took such a line as learnt. It now compares the checksums in the starting model's manifest with its own, also in a reread (`test_a_job_of_new_text_teaches_a_correction_of_case`).
Where two files spell a line differently, it may so be taught once more.

**Lines that 0.3.0 read.** That release kept no such checksums, but its record of line breaks has one of each sentence. A line counts as corrected if its words are the same and its sentence is not (`test_a_line_that_the_third_release_read_is_corrected`). All the lines of a wrapped sentence are then taught again.
A short line with no full stop is part of the next sentence, which also changes when a line comes or goes, so it stays as it was. That is the test's expected failure. So does a correction that a reread of 0.3.0 had passed over.
At first a job of new text taught again the lines that two unchanged files spelt differently, as the retest found. Now no file may have the old spelling.
