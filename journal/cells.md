# Readers hand on cells

## The problem

A reader set each row of a table on one line with tabs, and the pseudonyms guessed the table back. That lost a cell's paragraphs, a grid's columns, the columns of a PDF's table that needs no tabs, the places where a narrow cell cut a word, and the heading of a column that `--column` chose.
Three rounds of patterns for births each mended some forms and broke others ([one](bugs/cells-of-several-lines.md), [two](bugs/births-and-bullets-narrowed-too-far.md), [three](bugs/births-and-bullets-widened-too-far.md)).
The detection benchmark could not tell, since it has no files. So `benchmarks.pseudonyms.forms` saves 28 invented forms in five ways, and reads each as an office would.

## How the cells travel

| option | result |
|---|---|
| A document is a list of paragraphs and tables, flattened last | Not built. Digests, rereads, exclusions and test text all work on the flat text, so each would change. |
| The text, with the position of each cell | Not built. Six steps edit the text after its reader: tidying, mail's quotations, cutting a long file, unwrapping, test text and foreign sentences. Each would have to move the positions. |
| **The text, and beside it each table's words** | Chosen. The pseudonyms find a table again by its words, where it fills whole lines. No other step knows of it. |

A document's digest leaves its tables out, and copies of one text pool theirs, so the order of files still decides nothing. A local run deals them along with the text.
A table whose own text was edited on the way is not found, and is read by its tabs as before.

On the 1,148 files that the readers' tests make, the text was the same as 0.4.0's, byte for byte, and 489 of 490 tables were found again.
A folder of the forms' 140 files that 0.4.0 had prepared was read again with one new note, and only that note was added.

## What it gains

| of 48 identifiers and 47 other values | missed by 0.4.0 | now | harmed by 0.4.0 | now |
|---|---|---|---|---|
| Word | 11 | 0 | 10 | 5 |
| A web page's table | 11 | 0 | 10 | 5 |
| A grid of `div`s | 23 | 0 | 3 | 3 |
| A PDF with rules | 10 | 0 | 10 | 5 |
| A PDF with none | 18 | 3 | 9 | 8 |

The forms are model-written by the rules' author, many from known errors, so they overstate the gain. Their first run missed 0, 0, 1, 1 and 5, and four later changes came from its mistakes.
None of the detection benchmark's 27 counts moved. An independent test then found five more leaks, all of which 0.4.0 had too: a chosen column, a chronology, "Birth year", rows with commas, and Markdown's rule between a value and its caption. Each is a case in `test_planted.py` or `test_cells.py`.

| change | by itself |
|---|---|
| A date goes by its caption, or by a label under it | 9 of the 11 that Word's forms missed |
| A cell of several labels marks the next cell's paragraphs | The other 2 |
| The detector reads a semicolon where a cell's paragraph ends | Four fewer words after names are lost in Word's forms |
| A second date in a row goes by its label, and not by the tab before it | One fewer date harmed |
| A PDF's blocks that start level are a row | 2 of the 5 that were left in PDFs with no rules |

Finding identifiers in a table of 8,000 rows took 13.3 s against 11.3, and in 4,000 small tables 8.6 against 6.6, without the detector. Each is one run.

## What failed

- **The code did not shrink.** `pseudonyms/` grew from 3,313 lines to about 3,800. One parser of rows replaced two, and the patterns for a merged "Birth" and for a tab between births went. But people also type and paste tables, with tabs, bars, commas or only spaces, so those rules stay.
- **`formats/entries.py` stays.** Nothing private depends on its semicolons now, but they are in the text. Without them a reread would take each such line for a correction, and teach it again. A grid of `div`s is still a line for each box, for the same reason.
- **Joining a cut word only if a dictionary or the detector knows it.** No list here has Witherspoon, and under the heading "Tenant" the detector did not tag it, so "spoon" stayed. Now all pieces go if any is a name. That can cost the word after a name that just fills its line.
- **Dropping a scan's figure whenever its label was refused.** In running text that lost right figures, as [the first attempt](bugs/printed-tables-and-forms.md) did. Now only a written sum or a value that is set apart goes, and only if no word of its label is left. Taking Tesseract's own reading of the label would put back words that were edited out.

**Open.** In a PDF's table with no rules, nothing shows that a word filled its cell, or which lines belong together if the cells are drawn line by line.

## Words to keep

Every wider exemption so far [leaked](bugs/cells-cases-and-clauses-regressed.md), since a term and a client can have the same words. The office knows which it has, so `--keep-words` lets it say.
The list only removes what was found, and only a find that is wholly listed. Taking listed words out before the search would also have cut "Ann Price" in two.
A cited case's short name that is a usual surname is left to that list. Release 0.3.0 kept every one, and with them a client in "Wade remains in custody".

## Doubtful places

`--skip-doubtful` drops what a reader marks. It is off, because a mark means only that another reading is possible, and every scanned page has one.
Filtering in the readers would change documents' digests, and every caller that reads a file again would need the option. So it drops lines where foreign sentences are dropped, and a document is known by all its text either way.

Three more guesses of the PDF reader are now marked: a frame that is read across, filled or all-ticked boxes, and a lone ligature. Among the tests' files that marked seven: six that are misread, and a form whose filled box is a real tick.
A lone letter of another code page and a null in Parquet are not marked, since nearly every such file would be. A chat's unread field is named in the same way, but is no doubt: one `id` column would have cost its whole file.

A web page with a floating line is now skipped, as one with a floating box is. That also costs pages whose line crosses nothing.
