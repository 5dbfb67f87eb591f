# Some of an RTF file's labels were wrong

**Found by** the independent retest of the offices. "a" and "v" became dashes, an empty label gained one, a deleted clause left its label, and a label after a hidden paragraph was lost.

**Cause.** [A label](bug-clause-numbers.md) was stripped of its look, and any lone letter was taken for a bullet.

**Fix.** It keeps its colour and what conceals it. A letter is a bullet only in a symbol font, or if it is "o".

**Tests.** `test_an_rtf_label_has_its_own_look_and_font`, and new cases of `test_an_rtf_file_gives_the_labels_that_its_writer_spelt_out`.
