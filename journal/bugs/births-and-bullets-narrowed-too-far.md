# Narrower rules for births and bullets lost plain cases

**Found by** the second independent retest of [these fixes](cells-of-several-lines.md).

| How it showed | Cause | Fix |
|---|---|---|
| A birth stayed after "Q. Name and date of birth?". | To spare a birthday party, only a possessive could precede any word for a birth. | Any three words may, unless they make an occasion of a "birthday". |
| It stayed after an aside, if a defendant answered or counsel had asked for a redaction. | Only a witness could answer, and any question was a new one. | Anyone but the court's officers can. Only a question about an event is new. |
| A PDF's row with a square or an arrow for a bullet was left out. | Only Word's round bullet was known. | Its three others that are no ticks are too. |
| A form's date under "Start date" was replaced. | The label was not listed, or had a colon, a format or spaces. | Those count. A bare "Date" does just below a dated row, where it is no part of the heading. |

**Not chosen.** Taking any words with "date" for a label. "No date" in a column of births would leave the next birth real.

**Cost.** Where it is unsure whether a date is a birth, it is replaced: under an unlisted label in a column of births, or after an unanswered question of birth and "Anything else?".

**Tests.** New cases in both lists of `test_planted.py`, and `test_a_row_with_a_square_or_an_arrow_for_a_bullet_is_kept`.
