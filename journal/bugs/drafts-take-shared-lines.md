# Excluded drafts took the lines that final files shared with them

**Found by** the independent check of recorded traffic. 33 of 280 paragraphs of untouched files were never learnt, in a complete job.

**Cause.** A repeated line was given to one document. If that was in a later part and went, the sealed one that also had the line counted as done.

**Fix.** It is the line that is owed. Any document that holds an owed line is looked at again.

**Tests.** `test_kept_files_teach_the_lines_that_unprepared_drafts_were_to`.
