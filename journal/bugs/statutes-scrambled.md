# Statutes' numbers and ranges of dates were replaced

**Found by** the independent test of the offices. `RCW 59.18.280`, `735 ILCS 5/2-619`, `01/04/2020-31/03/2025` and `1,250.00/month` became random digits: 14 of 21 cases.

**Cause.** Any code with five digits is taken for a reference. A law's number was shielded only straight after `§` or a word such as "section", and a date or a sum only if no dash or stroke followed.

**Fix.** The shield covers a number after one of 44 codes' names or "Stat.", the rest of a list after `§§`, a range of dates and a sum for a period. The codes are listed by name: a rule for any dotted capitals would also shield "I.D. 4417-2".

**Tests.** New cases of `test_authorities_dates_and_sums_stay` and `test_identifiers_go_and_the_words_around_them_stay`.

`12Mar2024` is a date to all the patterns, so it stays unless it is one of birth. That also catches `DOB 12MAR84`, which had too few digits for a reference and was left in.
