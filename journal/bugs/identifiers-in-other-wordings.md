# Births, phones and houses stayed real in other wordings

**Found by** the independent test of the offices' readers.

| stayed real | cause | fix |
|---|---|---|
| "Date of birth (if under 18): …", "Age/DOB: 44 / …" | No digit could stand between the label and the date. | A field whose label names a birth gives up its value's first date. |
| The answer to "When were you born, sir?", and "May 4th of 1980" | The question had to end in "born". | A form of address may follow, and "of" may come before a year. |
| "555 - 0182", and an SSN with spaced dashes or a wrap | One character stood between groups. | A dash or bullet may have spaces. |
| "27 The Paddocks", "14-16 Bell Yard", "12/3", "#12F", a P.O. drawer | The street needed a listed suffix. | A postcode shows an address, whatever its street is called. |

**Test.** `test_an_identifier_goes_however_a_form_or_a_speaker_puts_it`. **Cost.** No bound in `test_error_rates.py` moved.
