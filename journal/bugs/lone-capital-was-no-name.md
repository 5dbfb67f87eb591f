# A name that is also a word stays real (KS3, open)

**Found by** the detection benchmark. "Has Price paid?" keeps its Price.

**Cause.** The detector sees no capitals, and the rules need some sign from it.

**Tried in vain.** Taking [a lone capital](../probe-for-short-texts.md#a-lone-capital) for a name halved the misses. The independent test of the office's fixes then showed that it made people of "Power of attorney" and "Grant of probate", so it was undone.

**Test.** `test_a_name_that_is_an_ordinary_word_goes`, as an expected failure.

**Also found.** The benchmark had crashed at its sets of labels since the pseudonymiser began to take layouts. It runs again, and no count has risen.
