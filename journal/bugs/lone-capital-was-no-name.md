# A name that is also a word stayed real (KS3, in part)

**Found by** the detection benchmark. "Has Price paid?" kept its Price.

**Cause.** The detector sees no capitals, and the rules needed some sign from it.

**Fix and cost.** See [a lone capital](../probe-for-short-texts.md#a-lone-capital). A term such as "in Summer" can now be replaced, if it has no article in its document.

**Test.** `test_a_name_that_is_an_ordinary_word_goes`.

**Also found.** The benchmark had crashed at its sets of labels since the pseudonymiser began to take layouts. It runs again, and no count has risen.
