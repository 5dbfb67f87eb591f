# A reread ignored a corrected sign

**Found by** the second independent test of the offices. `-1,200.00` became `1,200.00`, and `$4,500` became `£4,500`. The snapshot kept all four such wrong lines. A first reading also dropped the second of two such lines as a repeat.

**Cause.** A line was known by its words alone.

**Fix.** Currencies, `%`, `=`, a figure's sign, and the marks inside a figure now count (`WORD_OR_SIGN`). The first case has four corrected lines and no wrong one. They do not count towards a line's length: when they did, short formulas were dropped as repeats.

**Test.** `test_a_corrected_sign_replaces_its_line`. No cost was measured.

**Signs after a word.** The independent retest of links and rereads corrected "HIV+" to "HIV-", "1,200" to "(1,200)" and a form's "(•)", and all stayed in 12 of 12 files. Only a sign before a figure counted. Now every plus counts, and so do a minus that ends a word, brackets round a figure and a dot in brackets. The first case holds: `test_a_sign_after_a_word_or_in_brackets_counts`. Paragraphs that differ only so, as in "(1)" and "1.", are no longer repeats.
