# One file stopped an office

**Found by** the independent test of the office's programs. Half an emoji in a UTF-7 mail crashed `check` and `client`, and a PDF of 5 KB that draws one form 4,000 times took hours.

**Cause.** Python's UTF-7 decoder lets a lone surrogate through to the tokenizer, and parsers ran unbounded in the office's own process. Moving them to confined workers had cured both cases, but left three holes: any small file could take 30 minutes twice over, one hard page cost its whole PDF, and Parquet was decoded in the office's process, 256 rows before their size was checked.

**Fix.** A file gets a minute of processor time plus a second for each KB, and a PDF page 20 s. When a worker dies, the file is tried alone, noting each page in a file, and again without the page that was in hand (`formats/guard.py`). A confined worker decodes a Parquet file before the office streams it. Its metadata cannot be used for that, since a dictionary hides the size of its rows. Reading it wholly in a worker would hold a large data set in memory.

**Tests.** The last three in `tests/records/test_misread_files.py`, and `test_half_an_emoji_never_reaches_the_tokenizer`. Both first cases hold.

**Cost.** Parquet is decoded twice. A page near its limit of time may be read on one start and skipped on another, so a lost snapshot might then need `--reread`.
