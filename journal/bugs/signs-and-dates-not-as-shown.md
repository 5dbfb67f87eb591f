# Footnotes, symbol fonts and Excel's dates were misread

**Found by** the independent test of an office's files: "$7002", "tenant=s", "4~March" and "1 day, 13:30:00".

**Cause.** The readers ignored inherited styles, most symbol fonts, RTF's control symbols and the formats of dates.

**Fix.** Raised text, fonts and list styles are inherited in HTML, and Word's comments there are left out. One list of symbol fonts serves DOCX, RTF and HTML. `xlsx_dates.py` follows the format's codes.

**Tests.** The last four in `tests/records/test_word.py`.

**Cost.** A sign that is not in the tables is left out and named. The tables for Wingdings 2 and WordPerfect were not checked against the fonts.
