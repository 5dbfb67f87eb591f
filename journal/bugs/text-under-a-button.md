# Text under a PDF's button or filled field was learnt

**Found by** the retest of covered text, as a lead. A word under a button, a signature field or a text field with a background was learnt, and the file was not named. Drawing the page with its form showed that the word is hidden.

**Cause.** PDFium leaves fields out of a page's annotations. It draws them separately, and only if the file still has its list of fields.

**Fix.** Once their values are read, the fields become stamps in memory, so the mask of annotations covers them. A field with no background hides nothing.

**Tests.** `test_text_under_a_button_is_left_out` and `test_a_field_covers_text_only_if_it_has_a_background`.

**Cost.** None measured. Pages with fields were already drawn three times.
