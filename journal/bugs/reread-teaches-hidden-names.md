# A reread taught names that `preview` hid

**Found by** the independent test of the offices. A paragraph that was added to a note kept the surname in 3 of 10 hard cases, such as Winter.

**Cause.** Old paragraphs and repeats were cut before names were looked for, so "Mrs Alice Winter" was no longer there to tell.

**Fix.** Names are found in the whole document, with the recurring names of the whole folder. The new stretches are cut out afterwards.

**Test.** `test_a_new_paragraph_is_searched_for_names_with_the_rest_of_its_note`.

**Cost.** The detector also reads repeated passages, so a first start takes longer by their share of the text. Not timed.
