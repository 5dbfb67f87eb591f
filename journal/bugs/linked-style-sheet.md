# Text that a linked style sheet conceals was learnt

**Found by** the retest of an office's files, in an MHTML file, a page that uses only ids, and one with `@import`.

**Cause.** Only the reader of HTML files asked about a linked sheet, and only if the page had a class.

**Fix.** Any link or import counts, wherever the HTML is. A page is skipped, and so is a body whose message holds a sheet. Other mail is read as it shows with nothing fetched, and is named. A plain twin no longer stands in for HTML that was left out as concealed. Rules inside `@layer` and `@supports` now apply.

**Tests.** `test_a_page_is_not_trusted_without_its_style_sheet` and the two after it. The first case holds.

**Cost.** Most pages that a browser saves as MHTML are skipped, and must be saved as PDF.
