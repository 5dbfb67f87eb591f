# The probe learns short texts

## The problem

"Price of a lease review" became "Irmtrud of a lease review", and "fee for wills" lost its wills. The detector's own head gave those words under 6%. It was [the probe](pseudonyms.md#a-probe-for-shorthand) that gave them 83 to 96%.
Every short text that it had been fitted to was a note, and most notes open with a client. Its only text without names was long prose. So it had learnt that a short text has a name, and chats are short.
The same probe missed names at a sentence's end and in tables, which no note had.

## What was tried

`questions_fresh.txt` was written before any fit: 93 short questions, headings and tables, most with a word that is also a name. All of it is model-written and model-labelled.

| missed, or replaced needlessly | 0.4.0 | A | **B** | B and C |
|---|---|---|---|---|
| Notes: missed, of 532 | 5 | 4 | **2** | 2 |
| The same in lower case | 6 | 5 | **3** | 3 |
| Hard names: missed, of 20 | 5 | 2 | **1** | 1 |
| Questions: missed, of 49 | 3 | 7 | **5** | 5 |
| Questions: passages harmed, of 93 | 27 | 18 | **21** | 20 |
| Notes: words harmed, of 2,505 | 16 | 17 | **17** | 17 |
| The same in lower case | 67 | 57 | **57** | 57 |
| Hard dates: passages harmed, of 32 | 9 | 9 | **10** | 10 |
| Sets of labels replaced, of 20 | 3 | 1 | **2** | 2 |
| TAB: words harmed, of 39,577 | 278 | 281 | **277** | 279 |

TAB's and WNUT's misses stayed at 1 and 17.

- **A** adds `questions_tuning.txt`, and 1,500 scraps of opinions that open with a noun, half of them with one such as price or grant. It learnt too well that a short text names nobody.
- **B** adds as many scraps around a person, whose name is swapped for one that is mostly an ordinary word too. It was chosen: over those four sets it misses 11 names where 0.4.0 missed 19.
- **C** counts 355 rarer words that are also names, such as orchard, as ordinary. "The orchard room" then stayed, but so did "the jade file" and a Sierra in a note. It was taken out, so "orchard" is still replaced.

Three counts of the benchmark rose with B, and `errors.json` has the new ones. The one that matters is the questions' misses, as in "Has Price paid?".
The tuning lines were written after the hard names had been read, and some have their shape, so that row overstates. The notes had no such part. The choice between A and B used these totals, and B's mistakes on the questions were read afterwards.

Two names of 49 could be chance, so `benchmarks.pseudonyms.short_texts` was written after B was chosen, and run once for each probe. It puts 30 such names in 18 new sentences.
Release 0.4.0's probe missed 59 of the 540, and 80 in lower case. B missed 46 and 52. So about one in eleven is still missed.

Most of what is still harmed comes from the rules and not the probe: a heading that opens with Stone, Wood or Cook. Tuning the detector's own weights was not tried.

## An address like a term

"414 Safe Harbor" stayed, since headings such as "2 Safe Harbor" had been [exempted by their words](bugs/cells-cases-and-clauses-regressed.md). Now the number must be a clause's, of one or two digits, and follow no word such as "at".
A street of any name also goes before a postcode on the next line, as it did after a comma. No count of the benchmark moved.

## A lone capital

The detector is uncased, so neither it nor the probe sees the plainest sign in "Is the offer fair to Price?". In this attempt a word that is also a known name went if it alone has a capital in mid-sentence, no number follows it, and it has no article anywhere in its document.

| | before | any word that the probe gives 10% | **only known names** |
|---|---|---|---|
| `short_texts`, whose misses were read first: missed, of 540 | 45 | 11 | **23** |
| 20 other names in 8 other sentences: missed, of 160 | 8 | 0 | **0** |
| 20 lines with a defined term or a label in capitals: harmed | 1 | 5 | **3** |
| TAB and WNUT: words harmed | 303 and 1,932 | 305 and 1,934 | **303 and 1,931** |
| 40,091 words of opinions: replaced | 775 | 775 | **775** |

The first form was dropped, since it raised two limits of `errors.json`. The sentences are model-written. A name that opens its sentence, or is in lower case, is missed as before: 54 of 540 in lower case. Tuning the detector's weights was not tried.

**The second form was undone too.** An independent test wrote twelve sentences around legal terms, such as "Grant of probate", "Power of attorney" and "Gross misconduct". It put a person's name into all twelve, where none had been harmed. A law office has more such terms than clients called Power, and `--names` covers those.
