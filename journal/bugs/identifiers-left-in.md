# Names, birth dates, numbers and addresses that should go were learnt

**Found by** the independent test of the offices. Each of these stayed, in every try.

| what stayed | cause | fix |
|---|---|---|
| A name, even a listed one, before "Sort Code" or "Employment Tribunal" | Four capitalised words before such a word were protected, across lines too | Within one line only, and the list, the detector and a person elsewhere in the note each overrule it |
| The listed "An Do" and "Mark Justice" | Words that are never names | A listed person's whole name goes wherever it has capitals |
| Dr Daubert, Bivens, Jencks | These eponyms were protected alone | Only in their phrases, as the others are |
| A birth date after a line break, in a column, or as a chat's answer | The label had to be on its line | The pattern crosses lines, and two rules follow a heading and a question |
| `order no. FL-2023-00421`, `Account number: 4417000`, `Case No. 21-345` | Taken for a law, a sum and a range | A label comes first |
| 12 The Green, 45 May Street | Those words could be in no street | They can, with a number and capitals |

**Tests.** `test_identifiers_go_and_the_words_around_them_stay`, `test_a_listed_name_goes_whatever_it_resembles_or_stands_beside` and `test_a_date_that_answers_a_question_about_a_birth_goes`.

**Cost.** An eponym outside its phrase, or a statute's name that a line break parts, may be replaced. The detection benchmark gave the same figures before and after.

**Retest.** The first fix took a deadline on the line after "born" for a birth date, and any date that answered a question with that word. Now only the label itself or a wrapped sentence crosses a line, and the question must ask for the date. A cell with two paragraphs ended a column, and a listed name in capitals stayed. The same tests have those cases.
