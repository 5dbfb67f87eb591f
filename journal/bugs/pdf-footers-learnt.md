# A PDF's footers are learnt if the page number resembles part of a date

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. Four pages with the footers "Trial bundle 1651" to "1654", and four with "Tenancy guide", "Page 1" and "March 2021" along one line, had all eight footers learnt among their sentences.

**Promise.** `docs/formats.md`: footers that recur are dropped, if their numbers count the pages.

**Cause, before the fix.** `_pattern`, in `records/formats/pdf_layout.py`, keeps whatever resembles part of a date. That includes any number from 1600 to 2099, and a page number before a month.

**Control.** With pages from 1551, and with no month, none was learnt. Commit 74d567d read the same files rightly.

**Fix.** A number after "page" or "p." is no part of a date, and nor is a bare number below 1900. A heading that differs from page to page only by such a year, going up by one, is now dropped, and its file named. The first case now passes. No format changes, and speed was not measured.

**Second fix.** Each number of a margin's line is now judged by itself (`_figures`). It may count pages if it is no date on one of the two pages that are compared, so a bundle that passes page 31 or 1899 shows what its numbers are. In a footer, a date must also be in one piece, and a bare year at the end counts pages unless a word such as "for" leads to it. Of 40 opinions that LibreOffice laid out with such lines, 10 lost a header or footer that they had kept, and no other word changed. Nor did one in six real manuals or the earlier tests' files.

**Cost.** A footer such as "Budget 2019" that goes up by a year a page is dropped, and its file named.

**Still open.** A header "Bundle 2001" is set exactly like the heading "Budget 2019", and "Bundle 3 March 2021" like "Signed 3 May 2021". `test_days_and_years_that_go_up_with_the_pages_stay` has those twins, which must stay. Only the words' meaning tells them apart.

**Test.** `test_a_footer_whose_page_number_resembles_part_of_a_date_is_dropped` in `tests/records/test_learnt_by_mistake.py`. Only its cases for what is still open are expected to fail.
