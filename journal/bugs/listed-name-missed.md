# A name in `--names` was left in the text

**Found by** the independent test of the offices' side: a listed Brady stayed in "excluded under Brady, who ran the school". Reading the rules showed more.

**Cause.** The list came last. A term of art, the short form of a law ("Okwu. Code"), an exhibit's number, a date, a court or a state shielded a listed word. So did a citation with the same surname anywhere in the document, and an entry of one word never counted as a whole name.

**Fix.** Listed words are marked first, through all of those. A surname alone still stays inside a reported case's name, and an ordinary word is still the detector's to judge: otherwise a long list would rewrite most citations, and a client called He every "He".

**The benchmark** missed no listed name before or after. Its misses (Skip, Art, Blessing, Van, and sol in lower case) are not parties. The sentence that says so is back in `docs/pseudonyms.md`.

**Cost.** An office with a client called Miranda or Terry loses those terms of art.

**Test.** `test_no_term_or_court_shields_a_listed_name`, in `tests/records/pseudonyms/test_replacing.py`.
