# A PDF's words changed places

**Found by** the independent test of an office's files: in 55 of 300 justified sentences, and in a ruled table's wrapped cells.

**Cause.** Stretched spaces that lined up passed for a gutter. Rules marked a table's columns, but not its rows.

**Fix.** Where all the spaces that one command draws in a line are alike, each belongs to its word. A ruled row that is drawn cell by cell is set on one line. Asking for a real space between the words failed: PDFium reported none in LibreOffice's stretched lines.

**Tests.** `tests/records/test_saved_by_libreoffice.py`.

**Cost.** A table's row that one command draws with equal gaps, and with cells of unequal length, is read as prose.
