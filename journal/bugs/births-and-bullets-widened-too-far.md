# Wider rules for births and bullets caught other things

**Found by** the independent retest of [these fixes](births-and-bullets-narrowed-too-far.md).

| How it showed | Cause | Fix |
|---|---|---|
| A co-applicant's birth stayed below "Signature" and "Date". | A bare "Date" labelled the next row, though it was the caption of the row above. | It spares no row that has a name, or a word of birth below it. |
| A chronology's dates were replaced under the title "Birth" or "Birth Center Visits". | The title was read as half of a heading. | "Birth" is a title above "Date" and a column such as "Event". So is a birth center. |
| Testimony's dates of events were replaced. | Few questions and occasions were listed. | "The date of", "Tell me what you did" and four more occasions count. |
| A PDF's "¬" in Symbol became a bullet. | Wingdings has an arrow at that code. | It is a bullet only before a space, and not in Symbol. Otherwise the line is left out. |

**Still open,** with expected failures. An event's date is replaced after "Did anyone verify DOB before the transfusion?" or "Was the wrong birthdate ever fixed?", and under "Birth" beside an unlisted column such as "Note". The same shapes can hold a birth, so no rule was tried. A form's first birth stays if its only caption is in the cell below it, as in 0.3.0.

**Cost.** A date of signing beside a name is replaced under a bare "Date" in a column of births. A "¬" before a space may still become a bullet if another font stands in for Symbol.

**Tests.** New cases in both lists of `test_planted.py`, and `test_a_not_sign_in_the_symbol_font_is_no_bullet`.
