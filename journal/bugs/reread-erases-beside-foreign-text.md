# A reread erased a whole note that had one foreign sentence

**Found by** the independent test of the offices. One word was edited, and all 30 unchanged paragraphs went.

**Cause.** Pieces are found in the tokens by counting line breaks, and they were counted before foreign sentences were taken out. On a mismatch the whole document goes.

**Fix.** Breaks are counted in the text that is learnt, and a line that keeps any words keeps its end.

**Test.** `test_an_edit_beside_a_foreign_sentence_erases_nothing_else`. **Cost.** None.
