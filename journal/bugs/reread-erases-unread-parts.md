# A reread erased the part of a file that it could not read

**Found by** the independent test of the offices. A sheet gained a second column of prose, a workbook was saved with a filter on, or a CSV file had an unclosed quote. Up to all 60 notes were withdrawn for the rest of the job, and mending the file did not bring them back.

**Cause.** [The earlier fix](reread-withdraws-unreadable-files.md) kept a file's text only if nothing of it was read.

**Fix.** The manifest counts each file's faults, such as unreadable sheets, pages and rows. While a file has more than when its text last followed it, or has filtered rows, it counts as holding all that it held, and the report says so. Keeping the text for any fault was rejected: one row that was always bad would stop every deletion in its file.

**Tests.** `test_a_part_of_a_file_that_can_no_longer_be_read_keeps_its_text` and `test_a_row_that_was_always_bad_does_not_keep_deleted_ones`.

**Cost.** Text that is deleted from such a file is taught until the file is mended. The manifest has a new field, `faults`. An older manifest has no counts, so its first reread protects only filtered rows. A fault that takes another's place goes unnoticed.
