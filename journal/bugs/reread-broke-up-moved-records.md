# A reread broke up records that had moved, and mispaired look-alike ones

**Found by** the independent retest of files and rereads. Both came with [versions](short-lines-had-no-history.md).

- With 10 of a register's 40 records moved to its end, 91 of 360 lines were erased and added again, answers without their questions. Sorting did the same, and so did taking old records off the top while adding new ones.
- When 100 questionnaires in one JSONL file each got a line, 1,040 of 1,521 unchanged lines were taught again. Of 10, a corrected one was taken for a deleted one.

**Cause.** Edit distance ran first, and records share their labels, so changing every heading was cheaper than a move. Documents were compared by their sets of lines, and only with the first 32 that shared each.

**Fix.** A line that each version has once is an anchor wherever it stands, and carries the lines up to the next. Edit distance works within those stretches. The exception is a likely answer under another line: one that follows a question in both versions, or that other documents have too. Documents are compared by pairs of neighbouring lines as well, and their place in the file breaks ties.

**Tests.** `tests/records/pseudonyms/test_random_edits.py`. [Replaced records](reread-replaced-records.md) and [bare labels](reread-bare-labels.md) were left for later.

**Cost.** Not measured. The search for a predecessor has a budget, so among thousands of look-alike records that are all edited at once it looks only near each one's place.
