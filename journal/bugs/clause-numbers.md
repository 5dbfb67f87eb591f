# Clauses were learnt under the wrong numbers

**Found by** the independent test of the offices, against what LibreOffice shows. In ODT, a plain paragraph between two sub-clauses made 1.2 into 2.1, and shifted all the rest. In DOC and RTF, a numbered paragraph in a table lost its number and shifted the rest. In all four formats a heading that is only its number, such as "INTERROGATORY NO. 1:", vanished.

**Cause.** anydoc counts the item that only holds a resumed ODT sub-list, and does not count DOC and RTF paragraphs that are empty or in a table. Our writer dropped a label with no text.

**Fix.** Resumed ODT lists get explicit start values (`records/formats/odt_lists.py`). RTF takes the labels that its writer spelt out, where it has any. A label with a word in it stays without text.

**Tests.** `test_clauses_keep_their_numbers_after_a_break_in_a_table_and_without_text` and `test_an_rtf_file_gives_the_labels_that_its_writer_spelt_out`.

**Still open: DOC,** the first test's expected failure. The file stores no labels, and our cleaner can only overwrite bytes. Clearing a row's table flags alone, or its cell marks alone, changed nothing. Doing both gave the right numbers, but breaks the row into lines, and a column of birth dates is then no longer found. It does nothing for empty paragraphs. The cure belongs in anydoc.
