# A scan's recognised text is learnt under another page's picture

**Found by** the independent test of the readers' last fixes, with `splitlap preview --json`, in both of two runs. A PDF page has a scan, its invisible recognised text, and on top a whole-page picture of other text. Of the 200 covered words, 188 were learnt. The report said that concealed text was left out.

**Promise.** `docs/formats.md`: words under a picture that fills the page are left out if its ink does not follow them.

**Cause.** `records/formats/pdf.py` exempted text that is drawn with no ink, which is how text recognition usually writes it.

**Control.** With the text drawn in ink, none was learnt. Commit 74d567d learnt the same 188.

**Fix.** A recognised word is tested if an opaque picture lies over it and over another picture, whatever their sizes (`Marks.lid`). All the words under that picture go unless its ink follows them. Invisible text under its only picture is still trusted, since some programs place it roughly. The first case now holds.

Tesseract recognised 36 imitated scans. Under a second copy of their own picture, whole or four lines of it, the spaces had at most 0.10 of the words' ink, and no word was lost. Under another page's they had 0.66 or more, and under four lines of it 0.25 or more. The limit of 0.2 was chosen on those pages, and no real scan was tried.

**Found on the way.** A picture that was cropped by a tenth or more covered nothing, on any page, and the text under it was learnt with no report. PDFium draws the cropped part as clear, so the picture passed for see-through. Its opaque share is now compared with the part that shows. A picture that is no box, such as a round one, covers text wherever it is solid for 15 by 5 points, unless it is as large as the page.

**Cost.** Roughly placed text is left out and named if its scan lies on another picture, such as a blank background.

**Second fix.** A copy with words in the same places passed, such as the page with one word changed. Now the page is also drawn without the copy. If what lies beneath is the scan, a word goes where the two differ.
On two imitated scans of 347 words, at 9 and 12 points, all 31 changed words went from each. Unchanged copies lost none as JPEG or at two thirds of the resolution, and one word in black and white.
The limit of 0.3 was chosen on those pages and is narrow: 0.4 kept 22 of the changed small words, and 0.22 lost up to 89 unchanged ones. No real scan was tried.

**Its cost.** A copy that lies 1.3 points off its scan loses the whole page, which the report names. Such a page is drawn twice.

**Its regression.** The retest of that fix made scans in two layers, with a faint, coarse copy of the letters under the sharp one, and up to all 19 of their lines were lost. Now the two are compared only if the lower picture has 120 pixels an inch, and about as many as the upper. So an edited copy that is sharper than its scan passes. A see-through text box also hid the word under it, and no longer does.

**Still open.** A picture that was edited in place, with no scan beneath it, passes (a case of `test_a_word_is_left_out_under_a_picture_that_changes_only_that_word`, expected to fail). Only recognising it again would tell.

**Tests.** `test_a_scans_recognised_text_is_left_out_under_another_pages_picture` and those after it, in `tests/records/test_learnt_by_mistake.py`.

**Leads from that retest.** A button laid over a word [now hides it](text-under-a-button.md). A text box with an empty colour and no appearance hides a word that is visible, and the report names the file.
