# Section 1.01 was learnt as 1.1, and (bb) as (ab)

**Found by** the independent test of an office's files. A tracked merge shifted all later numbers, and a cell of two lines moved sums to another column.

**Cause.** anydoc knows five number formats, and ignores a deleted paragraph mark. A cell's line breaks ended its row.

**Fix.** `docx_numbers.py` works out the labels, and LISTNUM fields of the paragraph's own list. Merges are accepted first. DOC and ODT files with such numbers go through LibreOffice. A cell's paragraphs are joined by spaces. Hidden text boxes are left out, and SYMBOL fields are read.

**Tests.** `tests/records/test_saved_by_libreoffice.py`, and `test_a_cell_of_two_paragraphs_stays_in_its_row`.

**Cost.** Without LibreOffice, such a DOC or ODT file is now skipped and named. No copy of Word was at hand.
