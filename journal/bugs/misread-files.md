# Ordinary files were misread, and a bad PDF page vanished

**Found by** the first independent tests of whole jobs, and that of the office's programs. Concealed text was learnt, PDF, Word, mail and chat files were misread or refused, one bad page cost a whole PDF, and a page with a zeroed stream was lost unnamed.

**Cause and fix.** The readers were rewritten (`readers.md`), and all 23 sample files then read rightly. `test_pdf.py`, `test_word.py`, `test_mail.py` and `test_layouts.py` guard that. The lost page was left: PDFium takes what it can from a damaged stream, says nothing, and has no call that gives a page's stream. So a page with nothing on it is named, and the file's Flate streams are unpacked once to see that they end with their checksum.

A web page that only links to its style sheet was learnt with a warning, concealed text and all. It is now skipped, and the cure is to save it as PDF.

Text under a picture that fills a PDF page was taken for a scan's recognised text. A scan has ink on those words and little in the space before each, so a picture with 0.45 as much there, or more, now counts as a cover. On eight pages from LibreOffice, blurred and speckled to imitate scans, a page's own picture gave 0.02 to 0.35 with shifts of up to 1.1 points, and another page's gave 0.54 to 1.01. The limit was chosen on those pages, and no real scan was tried. A picture that changes only a few words of its page still passes, and text that is drawn with no ink is trusted as before. The test is `test_text_under_a_whole_pages_picture_is_read_only_if_the_picture_shows_it`.

An encrypted file was not checked at first. PDFium now saves a copy in memory without the encryption, whose streams are still packed, and that is checked. `test_an_encrypted_pdf_with_part_of_a_stream_lost_is_named` shows it for RC4 and AES, on files from pypdf only. It costs one more copy of such a file.

Only a stream whose first filter was Flate was checked at first. `pdf_streams.py` now decodes ASCII85 and hexadecimal before that, and walks LZW's codes to their end. `test_a_damaged_stream_behind_another_filter_is_named` shows it. LZW has no checksum: of 300 opinions packed by pypdf, it passed all whole ones, and caught all with 60 bytes zeroed and 293 that were cut short. A changed byte in LZW, or in a stream that is not compressed, cannot be seen. Decoding ASCII85 costs about 0.2 s a megabyte. An empty stream before an uncompressed one was taken for damage, and no longer is.

**Still open.** Text is learnt under a thin drawn line or a pen's stroke (`test_text_under_a_drawn_line_or_a_pens_stroke_is_left_out`, expected to fail). Such files are now named, which is no fix.

- Placing a line needs the page laid out. Skipping the file would lose every letter with a floating rule, to keep out words that any reader of it can see. Nor does the line's offset tell. One DOCX paragraph was laid out by LibreOffice in two fonts and three line spacings. A line 22, 27 or 36 points below its top struck words out in 4, 2 and 2 of the 6 layouts, and none in the others. Only the first line (8 points: all 6) could be told without laying the page out.
- A word was taken for struck out by pen if ink ran unbroken along its middle. On imitated scans, the limit that cost no good word of 1,096 in sharp ones found 24 to 39 of 124 strokes. In blurred ones it cost 28 to 42 good words. That was not kept. A second attempt followed the darkest nearly level path through each word, on 36 imitated scans in six fonts that Tesseract recognised. At its best setting it found 190 of 388 struck words and cost none of 8,370 good ones. But with the ink spread, as in a dark photocopy, a narrower setting of it cost 472 good words to find 144. That was not kept either. A model that is trained on strokes is left to try.

**Tests.** `test_a_page_whose_content_is_gone_is_named` and `test_a_pdf_with_half_a_stream_lost_is_named`. `test_scans_are_named_even_with_a_stamp` required silence about an empty page, and now requires it to be named. Both first cases hold.

**Cost.** Pages that are meant to be blank are named too, as are all recognised scans and files with a floating rule. A scan whose inked text is badly placed under it is skipped and named.
