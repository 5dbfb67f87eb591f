# W30: ordinary files were misread, and a bad PDF page vanished

**Found by** the first independent tests of whole jobs, and that of the office's programs. Concealed text was learnt, PDF, Word, mail and chat files were misread or refused, one bad page cost a whole PDF, and a page with a zeroed stream was lost unnamed.

**Cause and fix.** The readers were rewritten (`readers.md`), and all 23 sample files then read rightly. `test_pdf.py`, `test_word.py`, `test_mail.py` and `test_layouts.py` guard that. The lost page was left: PDFium takes what it can from a damaged stream, says nothing, and has no call that gives a page's stream. So a page with nothing on it is named, and the file's Flate streams are unpacked once to see that they end with their checksum.

A web page that only links to its style sheet was learnt with a warning, concealed text and all. It is now skipped, and the cure is to save it as PDF.

**Still open.** A damaged stream in an encrypted file, or behind another filter, is named only if its page comes out empty. Three ways of concealing text are not seen: a thin line drawn across a word processor's or a web page's text, a pen stroke in a scan, and a picture over a whole PDF page. `test_text_under_a_drawn_line_or_a_whole_pages_picture_is_left_out` is expected to fail. No fix was built, since the readers lack what it needs. The first needs the page laid out, and the others need the picture's words recognised. Refusing such files would refuse every letterhead with a floating rule, and every scan that lies over its recognised text. Naming them in the report is left to try.

**Tests.** `test_a_page_whose_content_is_gone_is_named` and `test_a_pdf_with_half_a_stream_lost_is_named`. `test_scans_are_named_even_with_a_stamp` required silence about an empty page, and now requires it to be named. Both first cases hold.

**Cost.** Pages that are meant to be blank are named too.
