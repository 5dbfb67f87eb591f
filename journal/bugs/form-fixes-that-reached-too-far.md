# The fixes for forms misread ordinary files

**Found by** the independent test of the fixes to formats and pseudonyms. No release had these bugs.

| showed as | cause | fix |
|---|---|---|
| Two entries in a ruled row were merged, and a PIN stayed real. | Any row of two lines without headings was taken for a form's. | Only a number or a colon marks a label. Cells with as many paragraphs each are paired. |
| A PIN below its label on a web page stayed real, and a grid lost its rows. | Short labels did not reach over a line's end. A grid's columns were not counted. | A label that stands alone reaches the next cell or line. The columns are counted. |
| A deposition in a frame went from 50 lines to 4. | Every cell's lines were joined. | A line has wrapped only if the next word had no room. Sides with paragraphs of sentences are prose. |
| "New York" became "Gordonville York". | The shortest town matched first. | The longest does. |
| "4/22 Judge Hill" and "3/14 about road" became houses. | Any house number could have a slash. | Only one before a street that has its capitals and a plain suffix. |
| A signing or a deadline was replaced as a birth. | A field ran over sentences, and any words could follow "born,". | A field ends with its sentence or at a signing. Only a form of address may follow. |
| A footnote's counter made $5,000 into $5,0001. | Its style was not read. | It is raised. |
| A price had tabs in it. | `inline-flex` was read as `flex`. | It stays in its sentence. |
| Round figures and a range of pages were replaced as phones. | Groups could have spaced dashes. | A unit, an impossible area code or "pages" spares them. |
| A calculated or reversed counter gave wrong numbers. | It did not follow its list. | It does. |
| A tick box that is filled in was read as empty. | One even colour counted as blank. | A box much darker than its surroundings is ticked. |
| Excel's `0000/000` added "/1". | It was taken for a fraction. | The whole number stands alone, as LibreOffice shows it. Excel itself was not compared. |

Three older leaks went too: a birth after a long label, the later children in one cell, and a year alone as an answer.

**What failed.** A limit on a cell's height missed short pages of prose. Sparing all round figures left a firm's phone real. Letting every label reach the next cell replaced the sum beside "Invoice".

**Open,** each with an expected failure. A short date just before "Alder Street" is replaced as a flat's number; undoing that would leave such addresses real.
The rest is older. Another date close behind a word of birth is replaced.
Two sides of a frame with as many lines, none wrapped, are read across. Of two short numbered pages side by side, the right one keeps its line numbers.

**Tests.** `test_printed_forms.py`, `test_pages_of_forms.py`, `test_shown_text.py` and `pseudonyms/test_planted.py`, in `tests/records/`. **Cost.** Not timed.

The rule for frames broke LibreOffice's tables of three columns, so it stops at two. Prose in a wider frame is still joined, which 0.3.0 may not have done.

**A second independent test** found that these limits had gone too far in turn. Births stayed after "born, if you recall?", and so did "at 2/17 Fenwick Court". A hidden or wide box shifted a grid's pairs, and inline boxes with a gap ran together.
All four are mended, with cases in `test_planted.py` and `test_pages_of_forms.py`. [A later fix](framed-columns-and-cut-names.md) took up its other finds, the frames and the objection.
