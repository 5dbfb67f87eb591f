# Surrogates that still fit their text, and the errors that are left

**Problem.** Every birth was drawn from 1940 to 2005, so each child became an adult and no stated age fitted. A phone with and without its country code got two surrogates.
Of 160 generated answers of eight everyday kinds, 44 were wrong with 0.2.0. None is now.

## Births

| option | why not |
|---|---|
| Shift all of a document's dates together | One public date gives the shift, and so the birth. |
| Draw near the real year | The mean over a client's documents gives the year. |
| Keep the real year where an age is stated | A surrogate's day is at most 12, so a birth on 20 December has none for an age on 15 December. |
| Fit the age on every date on which it is true | Those dates close in on the birthday. |
| Take any small number for an age | In a long document one fits by chance, and gives the year. |

These were rejected by reasoning, and not built. **Chosen:** a number counts if its words, its question or a heading speak of age, and it fits the birth on a date nearby. The draw is among all births that give that age on that one date.
Otherwise it is among all children or all adults at the document's time. The clock cannot give that time, or a lost snapshot could not be made again.
`test_ages.py` checks that births which the text does not tell apart get the very same draw.

## Pairs that no rule can satisfy

"Owed to Friday" and "heard on Friday" have one shape, as do a client's and a statute's "born before". Both of each now go.

| | 0.2.0 | now |
|---|---|---|
| Hard dates: missed, of 30 | 7 | 3 |
| Passages with a needless replacement, of 32 | 13 | 15 |
| Hard names: missed, of 20 | 6 | 5 |
| Passages with a needless replacement, of 28 | 9 | 12 |
| Dates replaced in the opinions, of 6,713 | 13 | 16 |
| Wrong answers of arbitrary kinds, of 200 | 160 | 154 |

The dates' rows include [the change for tables](tables-hid-identifiers.md). Only two of the opinions' 16 are plainly births. The last row's change is chance.

## Rates in place of sentences

Each sentence that the detector got wrong had been an expected failure, which invited one more list of words. They are now lines of `hard_dates.txt` and `hard_names.txt`, beside their opposites.
`errors.json` holds every count, and the benchmark fails if one rises. It has no slack, since the detector is deterministic.

## A birth beside a rule's date

"Born before 6 April 1978 ... born 19 May 1960 ... Yes" became "before 1967 ... born 1973 ... Yes". Keeping the first date would keep a client's own in "born on or before".
So such a document's births are drawn again until they keep their order, up to 500 dates in all. That held in 96 of 96 documents with three dates. With many dates or a stated age it can fail, and the rule's date is wrong in any case, so the document is always named.
Ordering the births of every document was not built: it would show more, for answers that few ask.
