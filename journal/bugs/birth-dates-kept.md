# Dates of birth stayed in common layouts

**Found by** the independent test of the offices: a column of a PDF's table, a deposition's answer, each date after the first of a list, and "the 24th day of March, 1988".

**Cause.** A column needed tabs, and a PDF's cells are joined by spaces. A question counted only between a chat's messages. The patterns took one date, in fewer forms.

**Fix** (`records/pseudonyms/births.py`). Under a spaced heading, each row's earliest date is the birth, until a sentence, a label or two lines without a date. A line that asks counts like a message. A list goes on after its first date. Four more ways to write a date are known. All six first cases are replaced now.

**Tests.** New cases of `test_identifiers_go_and_the_words_around_them_stay` and `test_authorities_dates_and_sums_stay`.

**Cost.** In a PDF's row with no date of birth, another date is replaced. So is each date whose year has two digits.
