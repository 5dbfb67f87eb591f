# A scan's recognised text is learnt under another page's picture

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. A PDF page has a scan, its invisible recognised text, and on top a whole-page picture of other text. Of the 200 covered words, 188 were learnt. The report said that concealed text was left out.

**Promise.** `docs/formats.md`: words under a picture that fills the page are left out if its ink does not follow them.

**Cause.** `records/formats/pdf.py:142` and line 147 exempt text that is drawn with no ink, which is how text recognition usually writes it.

**Control.** With the text drawn in ink, none was learnt. Commit 74d567d learnt the same 188.

**Still open.** No fix was tried, for lack of time. Test invisible text too where it lies between two whole-page pictures. Applying the test to all of it could lose real scans: inked text 2 points to the side of its own picture already costs the page, which is named.

**Test.** `test_a_scans_recognised_text_is_left_out_under_another_pages_picture` in `tests/records/test_learnt_by_mistake.py`, expected to fail.
