# Text that was highlighted out was learnt

**Found by** the independent test of an office's files. Dark grey or navy words under a black highlight were learnt from every format, and so was blue on blue from DOCX and DOC.

**Cause.** Ink was concealed only within 40 levels of its background, and four of Word's sixteen highlights were known.

**Fix.** On a nearly black background, ink with a contrast under about 3 to 1 is concealed, in PDF too. DOCX and DOC share one table of all sixteen.

**Tests.** `test_dim_ink_under_a_black_marker_or_its_own_colour_is_concealed` and the one after it. The first case holds. That test also saw blue on blue from LibreOffice's RTF. The test's own RTF did not show that, and no copy from LibreOffice was tried again.

**Cost.** Dim text on a dark page is left out, and named.

The same test saw Markdown's `[//]: #` comments and rows with a `kto_tag` of 0 learnt. Both are now left out and named. A `label` of 0 is still learnt: data sets for classification keep their class's number there, and 0.1.0 promised to ignore that field.

**Blue on blue in RTF** was tried again with LibreOffice 7.4, saved from DOCX, DOC and ODT, with six pairs of colours. All were left out and named, with no change to the code. `test_blue_on_blue_as_libreoffice_writes_it` guards both of its spellings.

The retest saw the second line of a Markdown comment learnt. A comment's label and title may now have several lines (`test_a_comment_written_as_a_link_is_left_out`).
