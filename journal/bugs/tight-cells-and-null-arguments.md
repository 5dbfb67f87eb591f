# A tight table's wrapped cell was torn, and Parquet lost a null argument

**Found by** the review of what 0.3.0 admits, as was a Tesseract that could not find its language.

| Cause | Fix | Test in `tests/records/` |
|---|---|---|
| With no gutter, a cell's second line came after its row. | A lone line that starts at a cell's edge joins it, if it is in lower case or is drawn before the row ends. | `test_cells_that_nearly_touch_are_parted_where_several_start_at_one_edge` |
| Where two cells wrap, the second began a row of its own. | Parts that start level, in later columns, are one row. | `test_two_cells_of_a_tight_row_may_wrap_if_each_is_drawn_whole` |
| Arrow pads absent keys with nulls, so all were dropped. | A call cannot lack an argument that its tool requires, so that null stays. | `test_a_null_argument_survives_parquet` |
| Tesseract got an empty environment. | It gets `TESSDATA_PREFIX`. | `test_tesseract_looks_for_its_language_where_the_office_says` |

**Still open,** in `test_unsettled_files.py` and `test_pdf.py`. For most, the same bytes are also a sound file with another meaning, so a rule for one breaks the other:

| Misread | Its twin |
|---|---|
| An optional argument's null | An absent argument |
| `It is $1,250`, unquoted, in a row that lacks a cell | The answer `It is $1` with the id 250 |
| A lone č in Windows-1250 | è in Windows-1252 |
| An unmarked footer "Venn 1 March 2021" | A diary |
| Line numbers beside a service list | A numbered list |
| "Housing benefits team wrote:" | "Venn refused and wrote:", but for the parts of speech |
| A merged cell with a dragged border | A note across columns |
| A tight row whose two cells wrap, drawn line by line | An entry such as "postage, nil" under the same date |
| A small right-hand column that opens with "Deleted:" | A printed balloon, in the same letters and place |

**Tried, and not kept.**

| For | Attempt | Why it failed |
|---|---|---|
| A file's only misnamed ligature | One word, in place of three, shows what a sign stands for. | It changed nothing in the detection benchmark's opinions, cases and posts. But `a+x` and `a=x` became "affix", and `a<c` became "attic": a fault that shows would be traded for a wrong word that does not. |
| A slash through a scanned paragraph | The picture is turned a degree at a time, to find its longest slanted stroke. | On one drawn page each, a straight slash rose 5.3 lines and a bowed one 2.6. A slanted stamp's frame rose 3.8 and a signature's stroke 3.6, and those cancel nothing. No length parts them. |
| A web page's floating line | Chromium prints the page, and the PDF reader finds the crossed words. | The same line crossed "in good repair" at a width of 300 pixels, and "pay the rent on" at 500. The file does not say how wide its writer's window was. |
