# A question and its answer got different numbers

**Found by** the independent test of the model, with `preview`.

| question | answer | what was taught |
|---|---|---|
| Invoice 7731 is unpaid. Which? | 7731 | Another number in the question, and the real one in the answer. Likewise a house number, and a year of birth. |
| The settlement was $48,500. | `{"amount": 48500}` | The sum in the question, and a random number in the answer |
| Born 4 May 1980 | `"dob": "1980-05-04"` | Two months, and no leading zeros |

A real date of birth or sort code thus stayed wherever it was repeated without its label, and an export recited them 38 and 40 times of 40.

**Cause.** Patterns see each mention alone, and only one has the label or the sign. A month's name and its number had separate surrogates.

**Fix.** `repeated.py` compares a document's mentions after they are found. A replaced number is replaced wherever it stands, if it is unlikely to recur by chance or is asked for.
Bare digits that stay elsewhere as a sum stay. A date's parts are keyed by their value.

**Not chosen.** Replacing every equal number. An address such as 120 High Street in a system prompt would then spoil "120 days" in every answer.

**Tests.** `tests/records/pseudonyms/test_repeated.py`. In the first 20,000 characters of 350 Supreme Court opinions, the new step changed 16 places: one case's number, and a fraction that a pattern had mistaken once.

**Afterwards.** Four offices of such pairs trained pythia-14m at the defaults. Of 40, it gave 40 invoice numbers, 40 years and 14 sums, as it does with names kept. It had given 0, 3 and 0.
Whole dates stayed at 0, where names kept gave 2. The real birth and sort code were recited 0 times of 40. Each is one run.

**Cost.** It added 2% to the time of the patterns and dictionaries there. A birth whose day and month are the same number keeps that likeness, as it did when written in digits.

**Not covered.** A bare number of five digits that an answer works out, such as a total, is still replaced, and an age is not worked out again: `test_an_age_still_fits_its_date_of_birth` is expected to fail. A short number stays in an answer whose question does not ask for a number.

**Regressions,** found by the independent retest of the readers. Each rule was narrowed, and has cases in the same file.

| it showed as | cause | now |
|---|---|---|
| Option 2 was replaced beside Flat 2 | Any "number" or "no?" asked for an identifier | The question must say whose number, or ask just "What is the number?" |
| 4 March 2021 became the surrogate of a birth on 3 April 2021 | Day and month were compared in no order | Months that are words must agree |
| Matter 48213 stayed real beside "form 48213" | A form's number counted as a sum, and "matter" as no label | Forms and exhibits do not count, and any label does |

A bare rent of 1250 at 1250 Elm Street is still replaced, and so are "10-12 weeks" in case no. 10-12, and each mention of a date that was once mistaken for a birth. Sparing those shapes would leak repeated births and "Policy 88-412" again. `test_an_ordinary_number_that_equals_a_replaced_one_stays` is expected to fail.

**The last retest** found that the closed list of nouns let "the ticket number" stay real, and that "its number" still took an option for a flat's. Now any "number" asks for a value of three digits or more, and only a listed noun for a shorter one. So a "building number" of two digits stays real.
A count of three digits that equals a street's number is replaced again if a "number" is asked for. Its retest judged the leak worse, and the count's test is expected to fail.

**Later:** see [surrogates that fit](../surrogates-that-fit.md), which ended these expected failures.
