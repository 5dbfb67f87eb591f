# A PDF's text under a labelled cover was learnt

**Found by** the independent test of the offices' side, with `splitlap preview`: a stamp or text box marked "PRIVILEGED", an oval or tilted picture on a scan, and a patch in a page-sized see-through picture. A tilted, drawn box leaked too.

**Cause.** The label keeps the drawn page from being blank there. Annotations made no cover, a picture on a scan counted only if it was opaque all over, and a shape only if it was upright.

**Fix.** A page's annotations are drawn alone, on black and on white. They cover where both look the same, which a highlighter does not. A text box with a colour and no appearance covers its rectangle. A picture on a scan counts for each word under an opaque part, and its ink then decides as before. A tilted box covers what its corners enclose.

All of that test's covered words are now left out, and their files named. On 21 other PDFs, 8 of them scans with their letters in a layer of their own, the text and reports are the same as before.

**Cost.** A page with annotations other than links and notes is drawn three times.

**Not covered.** A form field's value under another annotation, and a labelled drawn shape that is neither a box nor near one, such as a star.

**Tests.** `tests/records/test_covered_text.py`.
