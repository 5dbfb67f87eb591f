# Mended readers and patterns got wrong what 0.3.0 got right

**Found by** the independent test of those fixes, which compared `preview` with the release's. No release had any but the last.

| How it showed | Cause | Fix |
|---|---|---|
| The tail of a number such as 14-A22-0098-771 stayed real. | A new pattern took its head, and a match that overlapped was dropped. | A later match lengthens the number that it overlaps. |
| Half of a postcode stayed after "West Avenue". | Its first half passed for the avenue's name. | Such a name has no digit. |
| "January 5, 2023 Michael Hill" lost its year. | Hill is a street's suffix. | A date's year is no house number. |
| A ledger with no rules between its entries was read down its columns. | It needed columns of equal length. | A column of sums or dates that each begin an entry shows rows. |
| Clauses in text boxes were numbered 1, 2, 5. | Word saves each box twice. | The fallback is not counted. |
| Outlook's quoted headers were learnt. | They needed an address or a subject. | "Sent:" with a time will do, and a list of names may wrap. |
| A page's clauses had no numbers. | `list-style: none` was obeyed, and its counters were not. | A counter's label is written out. |
| Excel's -2:30 became -3:30. | Hours were rounded down. | The size is formatted, and then the sign. |
| An unclosed `<sup>` raised later paragraphs' digits. | The parser nests them in it. | A block is never raised. |
| 26 IRC 501 was replaced. | It read as a year, a type and a serial. | It is a known code. |
| A numbered list under a second bullet went on counting, as it did in 0.3.0 too. | Bullets were passed over. | They restart the levels under them. |

**Tests.** `test_just_the_marked_identifiers_are_found`, `test_a_cell_is_read_through_its_format`, and the last three in each of `tests/records/test_shown_text.py` and `test_saved_by_libreoffice.py`.

**Cost.** A counter is taken to count its list's items, whatever `counter-reset` starts it at.
