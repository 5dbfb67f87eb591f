# Some of an RTF file's labels were wrong

**Found by** the independent retest of the offices. "a" and "v" became dashes, an empty label gained one, a deleted clause left its label, and a label after a hidden paragraph was lost.

**Cause.** [A label](clause-numbers.md) was stripped of its look, and any lone letter was taken for a bullet.

**Fix.** It keeps what conceals it. A letter is a bullet only in a symbol font, or if it is "o".

**Tests.** `test_an_rtf_label_has_its_own_look_and_font`, and new cases of `test_an_rtf_file_gives_the_labels_that_its_writer_spelt_out`.

**A regression,** found by the next retest: a label that kept its colour too was judged against the shade of the paragraph before, and lost beside dark headings. Its colour is dropped again, so a white "Article 2" on white paper is read. Test: `test_a_white_rtf_label_stays_on_its_dark_heading`.

**Second fix.** One sign in Webdings or any Wingdings is a bullet. LibreOffice names no font in a label, so there the list's own sign decides, unless some list has bare numbers. A label with no text goes if its paragraph's mark is concealed. Tests: `test_an_rtf_label_in_webdings_or_a_hidden_group_is_no_text` and `test_an_rtf_bullets_font_may_be_given_only_in_its_list`.

**Still open.** LibreOffice also hides a label whose text alone is hidden, and saves no hidden mark in RTF or ODT. Word shows that label, and dropping it would lose a "SCHEDULE 1" beside a hidden note: `test_a_label_goes_if_its_clause_is_hidden_but_not_the_paragraphs_mark`.

**Regression, left open,** found by the independent retest of the readers. A label with no text, which Word runs into the next paragraph by a hidden mark, is dropped, and its file is named. Undoing the rule would teach hidden labels. `test_a_label_that_a_hidden_mark_runs_into_its_clause_stays` is expected to fail.
