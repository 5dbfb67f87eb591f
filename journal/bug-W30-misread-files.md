# W30: ordinary files were misread, and a bad PDF page vanished

**Found by** the first independent tests of whole jobs, and that of the office's programs. Concealed text was learnt, PDF, Word, mail and chat files were misread or refused, one bad page cost a whole PDF, and a page with a zeroed stream was lost unnamed.

**Cause and fix.** The readers were rewritten (`readers.md`), and all 23 sample files then read rightly. `test_pdf.py`, `test_word.py`, `test_mail.py` and `test_layouts.py` guard that. The lost page was left: PDFium takes what it can from a damaged stream, says nothing, and has no call that gives a page's stream. So a page with nothing on it is named, and the file's Flate streams are unpacked once to see that they end with their checksum.

**Left.** A damaged stream in an encrypted file, or behind another filter, is named only if its page comes out empty. `docs/formats.md` lists two ways of concealing text that are not seen: a thin line drawn across a word processor's text, and a pen stroke in a scan.

**Tests.** `test_a_page_whose_content_is_gone_is_named` and `test_a_pdf_with_half_a_stream_lost_is_named`. `test_scans_are_named_even_with_a_stamp` required silence about an empty page, and now requires it to be named. Both first cases hold.

**Cost.** Pages that are meant to be blank are named too.
