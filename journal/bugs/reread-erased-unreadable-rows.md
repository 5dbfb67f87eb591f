# A reread erased rows that had become unreadable

**Found by** the independent test of the offices. A JSONL file that was saved as Windows-1252 lost 8 of 10 rows for the job, and a read error cost a mailbox 160 of 200 messages.

**Cause.** [The list of faults](reread-erases-unread-parts.md) had only eight reasons. A file whose digest could not be taken also lost its entry.

**Fix.** The list has the other reasons that mean "unreadable", and such a file keeps its old stamp. Listing the harmless reasons instead would keep deleted text whenever a new one was missed.

**Tests.** `test_a_row_that_can_no_longer_be_read_keeps_its_text` and `test_a_file_that_fails_partway_keeps_its_text_at_each_reread`.

**Cost.** A PDF that gains a scanned page keeps its deleted text until that is mended, and is named.

**Still open.** A row without its field counts as cleared, since exports omit empty fields, and each new such row would otherwise stop all deletions: `test_a_row_whose_field_is_renamed_keeps_its_text`.
