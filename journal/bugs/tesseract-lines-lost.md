# A recognised scan lost each line with a curly quote or a dash

**Found by** the independent test of the offices. In a PDF from `tesseract`, "but you did not / agree to pay" was taught as "agree to pay". The report blamed the fonts, and advised running recognition.

**Cause.** The font maps all 65,536 codes to themselves in one range. PDFium follows that only up to 255, and beyond it flags the letter as unnamed and gives the bare code.

**Fix.** The code is the letter in Tesseract's font. In any other font it is taken as one only for typographic spaces and punctuation, `€`, `™`, the minus, tick boxes and ligatures, whose codes lie beyond a Latin font's glyph numbers. PDFium does not show a font's map, so a line with a letter such as `ł` in another font of this kind is still left out and named.

**Test.** `test_a_font_that_maps_all_codes_to_themselves_is_read`. The finder's scan now gives all its lines.
