# The wrong column was learnt in silence

**Found by** the independent tests of the office's programs and of the operator's tools. A cell that said "Text" made its row the header, a line break in a header shifted the columns, a lone `Completion` column replaced `Text`, and of two `Text` columns one vanished.

**Cause.** The first line with a known name was the header, lines were parsed one by one, and a row became a dictionary in which one name hid another. The rewritten readers had cured the plain cases. They still took a data row for the header where the table had none, or one such as "1st call". They refused a header with a line break, and dropped the second column of one name unnamed.

**Fix.** A row whose other cells are not like names is a header only if its known name stands over text. Otherwise the table is skipped and named. The first rows are parsed as CSV records. `layouts.by_name` joins columns of one name for CSV, Excel, JSON and Parquet: it takes the one that is filled, and if they differ the row is named, but only where that field is read.

**Left.** A table with no header, whose first row has only short cells without a digit in front or a full stop, cannot be told from one with a header. That row is not learnt.

**Tests.** The first four in `tests/records/test_misread_files.py`. All three first cases hold. They count marker words, which pseudonyms replace, so the offices now need `--keep-names`. No cost.
