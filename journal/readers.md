# Reading an office's files

## The problem

The first readers took whatever text a file held. A name under a black box and a hidden note of a
client's lowest price were learnt. PDFs came out in drawing order, with margin numbers, running
headers and half words; a stamp on a scan passed for a document. Mail lost the part of its body
after a picture, and a thread of twelve replies was learnt up to twelve times, its held-out message
included. None of this was reported. The rule now is that a reader gives what a person sees, and
names what it leaves out.

## Word processors

One lease concealed a word in eight ways: hidden, hidden by a style, struck out, struck out by a
paragraph's style, black on black, white, a tracked deletion and a comment. LibreOffice saved it in
each format (`tests/records/samples`). The table has the ways that leaked, of eight.

| Library | DOCX | DOC | RTF | ODT | Clause numbers |
|---|---|---|---|---|---|
| anydoc 0.2.5, not counting what it marks as struck | 4 | 5 | 5 | 5 | yes |
| office-oxide 0.1.15 | 5 | 6 | not read | not read | no |
| legacy-doc 0.2.1 | | 8 | | | no, and field codes in the text |
| unword 0.2.2 | | 7 | | | no, and cells run together |
| striprtf 0.0.35 | | | 7 | | yes, but no footnotes |
| sharepoint-to-text 2.0.1 | not tried | not tried | 7, and garbled letters | not tried | yes |
| **anydoc, after a pass that removes concealed text** | **0** | **0** | **0** | **0** | yes |

No library was safe alone, which was a surprise. anydoc alone reads all four formats and resolves
numbering, notes and equations, the hardest parts to write. So each format has a small pass before
it. For DOC that pass needs the piece table and the formatting runs, which is half a reader; it
overwrites concealed letters in place, so that anydoc still does the lists, tables and fields.

anydoc's Markdown was not used, since its marks and escapes would be learnt. It drops in silence a
DOCX's symbols, non-breaking hyphens ("6-7" became "67") and inserted HTML, and a DOC's text boxes;
the passes spell those out. It is young, so its minor version is pinned. Its package has a call to a
hosted OCR service, which we never make: only the native `to_document` is used.

Not tried: LibreOffice as the converter, which is too large to ask of every office, and antiword,
PyMuPDF and extract-msg, whose licences are GPL or AGPL. python-oxmsg has no call for an attached
message or an RTF body, so MSG is read through olefile.

## PDF

Black boxes are only one way to conceal text, and a rule for each would never be complete. PDFium
can draw the page, so the general rule is that a letter is concealed if the page is blank where it
stands. That fails when something else is drawn there, such as "(b)(6)" on the box, or a line through
the word, so shapes are checked too. pdfminer.six was passed over unmeasured, because it cannot draw.
Dropping all invisible text would have been wrong: that is what OCR adds to a scan.

Order first came from places alone. To measure it, LibreOffice laid out eight opinions in one to three
hyphenated columns with headers, footers and some line numbers. Each set was new when first scored.

| Wrong words | pypdf, as before | PDFium and our layout | What the set showed |
|---|---|---|---|
| First set, 25,380 words | 1,574 | 113 | Headers need not be set apart from a double-spaced body. A last column may have one line. |
| Second set, 22,275 | 1,284 | 7 | A hyphen may be drawn by itself. "de-fence" is not a compound. |
| **Third set, 20,471** | **1,342** | **2** | Two names whose halves are English words kept a hyphen. |

With those mended, the first two sets have 1 and 0. A page from ReportLab then showed two faults that
the sets could not. Redactions above one another left a gap that looked like a gutter, so a concealed
word's place now goes to its neighbour. And a ruled table of prose was read down its columns, so a
rule across a gutter now ends it.

All three sets come from one producer and have no tables, so they flatter. Six manuals and papers
from TeX and DocBook were also read, for false alarms: one page of 246 was said to have concealed
text, and why was not looked into. Formulas lose lines to unnamed glyphs, with notice.

Drawing costs time: 158 pages took 9.3 to 9.6 s on one core and 3.3 to 5.0 s on four busy ones,
against pypdf's 3.9 s on one.

## Encodings

The plan was one call to a detector. On 26 short samples, 14 of them Windows-1252:

| Detector | Wrong | Wrong in Windows-1252 |
|---|---|---|
| charset-normalizer | 14 | 12 |
| chardetng | 7 | 3 ("Ł1,200") |
| chardet 7 | 5 | 3 |
| chardet 7, limited to Unicode and five Windows code pages | 4 | 2 |
| **chardet 7, limited to Unicode and Windows-1252** | 6 | **0** |

The offices write English, where a lone £ or § is all the evidence there is. So the choice is limited.

A subject that failed to decode was at first decoded a second way, and that went. So, for a while, did the
patterns that refuse garbled text, as a second detector. But a file that is half UTF-8 and half Windows-1252 was then
learnt garbled in silence, so they are back. They choose no encoding, and only refuse the result. Letting
chardet choose those code pages too was tried again, and it took "© 2024" for Cyrillic.

## Threads

Dropping quotations loses every message whose original was not kept. So quotations wait until all
mail is read, and give only what was not said. Whole sentences alone were too strict a test: a
quotation cut or wrapped in mid-sentence came back as fragments. A Bloom filter of four-word phrases
catches those in a fixed 64 MiB. HTML is preferred to its plain twin, which shows struck-out text as
if it stood.

## A second look, with other producers

About eighty new inputs were made before the code was read, with Chromium, ReportLab, fpdf2, pdfTeX,
pandoc, python-docx, XlsxWriter and the email package. Concealment in PDFs held, but for tiny type.
These were misread in silence:

| Input | What was learnt | Now |
|---|---|---|
| A PDF table of prose without rules | Every claim, and then every reply | Cell by cell |
| A pleading's caption | The parties mixed with the case's number | A column of ")" is a gutter |
| A double-spaced transcript | Not the lines that end several pages alike | A line that also stands in the body needs a wider gap to be a footer |
| A diary of "1 March", "2 March" | No days | A line number stands apart from its line |
| White or black-on-black text in a cell or a text box; type of 1 point | The concealed words | Ink is judged against its cell or box |
| A black box over a word processor's text | The concealed words | The file is skipped, and the cure is to save it as PDF |
| Ticks in HTML, DOC, RTF and ODT | "I admit" and "I dispute" alike | Read in HTML, and named in the rest |
| WordPad's "1."; Excel's 8% | "-"; 0.08 | As shown |
| A statute in a mail's block quotation | The sentences around it, joined | Only a labelled or last quotation is earlier mail |
| `document` beside `instruction`; `inputs` and `targets`; `"loss": false`; `segments` | An answer without its subject, or what was not to be learnt | Read rightly, or refused |

Places cannot tell an unruled table from columns: paragraphs of equal length line up in both. But
every producer tried draws one whole cell after another, so the order of drawing decides that one
case. A file that draws columns line by line never goes back up the page, and is still read by places.
The rule was made on Chromium, ReportLab, fpdf2 and groff, and then scored on twelve new files from
LibreOffice, whose text was sentences of the GPL and the MPL.

| Wrong words | Places alone | With the order of drawing |
|---|---|---|
| Eight tables, six of them unruled, 3,548 words | 700 | 29, in rows that cross a page |
| Four files of two or three columns, 5,934 words | 0 | 0 |

## What only a layout would show

Dropping only the paragraph that anchors a black box was rejected: a box can be dragged anywhere on its
page. The first rule skipped a file only for a black one, and a white box or a picture stayed silent. Now anything
that is not clear counts. That skips letters with a floating signature, which is the price of never
learning a covered word; saving as PDF cures it. Laying pages out would need LibreOffice and a browser at every office.

Unknown paper was at first given the benefit of the doubt, so white text in a clear box was learnt. It is now taken
for white. That would have cost every white header on a theme's colour, so themes and header rows are resolved.
A conditional format is worked out only for equality and for a word: the usual "strike the row if done"
would otherwise cost a whole sheet, and the rest would need Excel's formulas.

| Wrong words, in files from LibreOffice and Chromium | Before | After |
|---|---|---|
| Twelve tables whose rows cross pages, used to make the rule, 19,558 words | 1,077 | 21 |
| **Twelve new ones, 19,267 words** | **1,202** | **7** |
| Headings spaced by 2 to 12 points, or by typed spaces, used to make the rule, 1,160 words | 686 | 7 |

Still misread: the rows of a tight unruled table, which run into one line, and spaced letters that kerning draws together again.

Some 13,000 randomly damaged files gave no crash, and none took 5 s. Files written to be slow did
better. A mail of 40,000 full stops, or as many "[cid:", took over 25 s, by the square of its length,
and in the office's own process, where no limit on time applies. Three patterns and two loops were
made linear, and those files take a second. Streamed formats and threads are still read there.

A second round had 5,740 inputs, under 4 s and 3 GiB each: fragments repeated to 100 KB, and files changed inside their containers. Some forty more
were written against particular patterns. None raised. Two patterns for quoted mail, the standard library's headers and conditional formats took
time by the square, and were mended. openpyxl printed a line, which would have spoilt `preview --json`. Three slow cases stay: `p~p~p` as a selector, a huge
`<pre>` of many tags, and 50,000 section signs, which `eyecite` reads one by one. The first two end at the limit on a file's time.

anydoc's native library imports no call for sockets or name lookup, and none of its 117 listed crates
is a network client; all have permissive licences. Its hosted OCR is Python that only `to_markdown`
and `to_markdown_bytes` reach. Its upkeep could not be judged from the package.

## Ligatures under other names

One deed was saved by LibreOffice in six formats, and its PDF was rewritten by Cairo and Ghostscript. No concealed word came through that the file still marked, but Ghostscript's
gave "o昀昀ice": the font names its "ff" wrongly, so nothing is unmapped and nothing was reported. Calibri's "ti" is known to come out as "Ɵ", or as any sign at all.
A table of known signs would miss the last kind, and leaving such lines out would cost most of a file. So each sign is tried as each ligature, and the file's words vote.

| 60 opinions with their ligatures replaced by | Wrong words | After mending |
|---|---|---|
| Ghostscript's signs | 1,985 | 0 |
| Calibri's | 6,928 | 141 |
| Signs and capitals of ASCII | 6,920 | 294 |

Only the first kind was seen in a real file. In 1.6 million words of sound opinions, judgments and source code it changed nothing. Accented letters cannot vote, or "naïve" would be "native".

The same files showed soft hyphens learnt from HTML and text, an empty HTML cell moving a sum to the next line, and a workbook's uncomputed formulas passing in silence.
Markdown was read as plain text, so what it struck out or commented out was learnt. And DOS's £ was read as œ, which is now refused.

## Processes

PDFium is not thread-safe, and a native parser can crash, so files go to processes even on one core.
loky starts them without forking a process that has threads, and without running the user's script
again. When one dies, the oldest file in hand is tried alone, so only the guilty file is skipped.
