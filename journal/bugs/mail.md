# Mail was misread in silence

**Found by** the independent tests of the office's programs and of the operator's tools. A gateway's banner hid the body of an HTML mail, an inline attachment was learnt, and a header wrapped without indentation made the Bcc line text.

**Causes and fixes.**

- libxml2 puts what follows `</html>` in further roots, and leaves tags that it does not know in `<head>`. Both are now read, as a browser shows them. Words in an SVG are named.
- The rewritten readers learnt every attachment as a document. The release promised that attachments are never learnt, and an office that relied on it would have taught them after an upgrade, unasked. So that promise is back, for EML, MBOX, MSG and PDF: each is named, and can be saved as a file. A message that is forwarded inline is still read. This supersedes what `readers.md` says of attached messages.
- The standard library records a defect and goes on, and nobody looked. A part with a broken header, torn base64, an unknown coding or inline PGP is left out and named, and a mail that is cut short is named.
- A character set that browsers do not know, such as UTF-7, was read as ASCII. Python's codec now reads it.

**Tests.** In `tests/records/test_misread_files.py`, and `test_a_body_is_read_in_its_declared_character_set`. The tests in `test_mail.py` that had attachments read now require them to be named. All three first cases hold, with `--keep-names` so that their marker words survive.

**Cost.** Attachments teach nothing, as in 0.1.0.
