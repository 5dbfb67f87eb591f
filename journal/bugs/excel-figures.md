# Excel's rates and sums were learnt wrongly

**Found by** the independent test of an office's files. 8 in the format `0"%"` was learnt as 800%, a credit of `£300 Cr` as `-£300 Dr`, and `12.5%` in `0.##%` as 0.125. Cells that `;;` blanks were learnt.

**Cause.** Quotes were stripped before the format was read, so a literal sign counted as a code, and only the first section was used.

**Fix.** `formats/xlsx_formats.py` splits a format into tokens and sections. What it does not work out, such as a fraction, gives the plain value. A cell that its format blanks is concealed, and so is one whose format has conditions and might blank it. openpyxl has no formatter.

**Tests.** The first two in `tests/records/test_shown_text.py`. The first case holds. No cost.

**Retest.** An accounting zero, whose format ends `"-"??`, was learnt as "£-0". Only a `0` in a format now gives a leading zero. Fractions, exponents and formats with conditions still give the plain value.
