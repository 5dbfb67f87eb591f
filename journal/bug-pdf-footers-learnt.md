# A PDF's footers are learnt if the page number resembles part of a date

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. Four pages with the footers "Trial bundle 1651" to "1654", and four with "Tenancy guide", "Page 1" and "March 2021" along one line, had all eight footers learnt among their sentences.

**Promise.** `docs/formats.md`: footers that recur are dropped, if their numbers count the pages.

**Cause, before the fix.** `_pattern`, in `records/formats/pdf_layout.py`, keeps whatever resembles part of a date. That includes any number from 1600 to 2099, and a page number before a month.

**Control.** With pages from 1551, and with no month, none was learnt. Commit 74d567d read the same files rightly.

**Fix.** A number after "page" or "p." is no part of a date, and nor is a bare number below 1900. A heading that differs from page to page only by such a year, going up by one, is now dropped, and its file named. The first case now passes. No format changes, and speed was not measured.

**Still open.** An unlabelled page number from 1900 to 2099, or beside a month, looks like the headings "Accounts for 2021" and "Note of 3 May", which must stay. Left to try: look for dates within one cell of the line.

**Test.** `test_a_footer_whose_page_number_resembles_part_of_a_date_is_dropped` in `tests/records/test_learnt_by_mistake.py`. Only its cases for what is still open are expected to fail.
