# A PDF redline from 5% to 7% was learnt as 57%

**Found by** the independent test of an office's files.

**Cause.** One concealed letter of a word was kept, and half a word took the rest with it, since a box's edge may graze a letter.

**Fix.** A mark that ends just where letters do was typeset, and takes exactly those letters. The allowance is left for other marks.

**Tests.** `test_one_struck_digit_goes_and_its_neighbours_stay`, and `tests/records/test_saved_by_libreoffice.py`.

**Cost.** One more look at the marks near each word.
