# What only a picture of the page shows

**Problem.** A scan's recognised text was learnt though its picture was edited or a pen crossed it out, and so were words under a word processor's drawn line. [Comparing ink](bugs/recognised-text-under-a-picture.md) needed narrow thresholds, and could not see an edit in place.

## Scans

The page is drawn at about 300 pixels an inch, and Tesseract reads it. A recognised word stays if Tesseract reads it at that place. This replaces the comparison of ink and of piles of pictures.

The table has 18 imitated scans of court opinions, in three fonts at 150 to 300 pixels an inch. It counts words left out.

| Option | Clean pages, of 4,490 | Beside a mark, of 3,979 | Another word, of 105 | One letter changed, of 102 | Pen, of 146 |
|---|---|---|---|---|---|
| The same letters | 2 | 50 | 105 | 102 | 88 |
| Or nearly, if Tesseract is under 90% sure | 0 | 35 | 105 | 98 | 58 |
| That, and no unbroken ink through a word 1.2 sizes wide | 0 | 35 | 105 | 98 | 131 |
| The same, but nearly is always enough | 0 | 7 | 104 | 60 | 131 |
| Unbroken ink through a word 0.7 sizes wide | 1 | 35 | 105 | 98 | 142 |
| That, and missed words are cut out and read again | 1 | 0 | 103 | 77 | 141 |
| **The same, one a line, and that reading must be exact** | 1 | 1 | 104 | 98 | 140 |

- The guess that Tesseract alone would find a pen's stroke was wrong: it reads through two in five.
- Exact matching is simpler, but at 100 pixels an inch it lost 293 of 1,480 sound words, against 157, and 124 with the second reading.
- The second reading came from the tests of covers: a labelled box made Tesseract lose most of its line, and a frame lost its word.
- Page segmentation modes 3 and 6 gave the same counts.
- Six pages of manuals that Tesseract itself had recognised, skewed by up to 1.5 degrees and turned each way, lost 11 of 1,805 words before the second reading was added.

The figures in `docs/formats.md` are from 18 other pages, after these choices. No real scan or pen was tried. A slash through a paragraph is not found, so each scanned page is still named.

**Cost.** About 4 s a page, at each reading of the folder, against 0.06 s for a typed one.

### Scans that Tesseract itself recognised

The table's pages had their true text, placed exactly. Tesseract 5 stretches a word *and the space after it* over the word's ink, so every word was placed a letter too short.
Cuttings lost their last digit, and a ruled ledger lost 50 of its 206 words. The gaps also passed for gutters, so prose became tables, and halves of lines changed places, as in 0.2.0.
That space now counts in its word's width.

Fourteen pages were printed by Chromium, blurred, skewed by up to 2 degrees and recognised. Five have tables. Most of the words that still go are misreadings.

| Version | Words kept | The same as in the printed file, and in its order | Lines with tabs | Seconds on 3 cores |
|---|---|---|---|---|
| 0.2.0 | 7,556 | 6,837 | 12 | 1.1 |
| Checked by Tesseract | 7,419 | 6,710 | 846 | 19, with other work |
| And with the space | 7,543 | 7,418 | 67 | 14 to 18 |

## Word processors

LibreOffice prints a file that has a floating line, in about 2 s. The PDF reader finds the words that a line runs along, which now includes a sloping one. Those are matched to the file's own text, and removed.

- Learning the PDF's text instead would lose tables and notes, and would trust LibreOffice to conceal all that Word does.
- Matching in three plain rounds removed the wrong "letter" when a note was printed out of order. Long matches now come first.
- A filled box over text still skips the file. With other fonts than the writer's, the box would miss the name that it blacks out.
- With an empty profile, LibreOffice 7.4 fetched a linked picture and a linked object from a server on the same machine. With ours it fetched nothing, and a macro that was set to run on loading did not.

**DOC files.** anydoc skips a numbered paragraph that is in a table or has no text. Only such a file is converted to DOCX. Converting all would remove `doc.py`, 280 lines, and the seven samples kept their text that way.
But every DOC file would then take 2 s, and an office without LibreOffice would lose them all.

A bullet first counted as a number, so a file with one in a table, or an empty one, needed LibreOffice too. The reader now looks up each level's format.
