# A tight table's wrapped cell was torn, and Parquet lost a null argument

**Found by** the review of what 0.3.0 admits, as was a Tesseract that could not find its language.

| Cause | Fix | Test in `tests/records/` |
|---|---|---|
| With no gutter, a cell's second line came after its row. | A lone line that starts at a cell's edge joins it, if it is in lower case or is drawn before the row ends. | `test_cells_that_nearly_touch_are_parted_where_several_start_at_one_edge` |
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

No new way was found for a file's only misnamed ligature, a tight row with two wrapped cells, or a slash through a scanned paragraph.
