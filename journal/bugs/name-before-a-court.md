# A full name just before a court was taught

**Found by** the independent test of the offices' side. Of 12 diary lines such as "10:00 Maria Gonzalez County Court hearing", 5 kept the name.

**Cause.** Up to four capitalised words before a court or statute are protected. One was freed only if the detector was fairly sure of a person, and it takes the whole phrase for an organisation.

**Fix.** Two name-like words there are a person, unless both are places. So is one after a title. Also, the minutes of "10:00 Mark Green" are no longer a house number, which left "Green" as the kind of street.
The first case now keeps 0 of 12.

**Tried.** Trusting the detector's "place" without a preposition before it, and its nationalities, both left "Wei Zhang".

**Cost.** Of the distinct names of three words or more for courts and statutes in 1,505 opinions and 144 TAB cases (630 of any length), 7 newly lose words, such as "Zielona Góra Regional Court". So does "Bury St Edmunds County Court". No figure of `benchmarks.pseudonyms.detection` moved.

**Left.** One unlisted word before a court, which the detector does not take for a person, cannot be told from the court's town.

**Tests.** `test_a_full_name_before_an_institution_goes` and the one after it, in `tests/records/pseudonyms/test_replacing.py`.
