# Bytes were taught as base64

**Found by** the independent test of the Python API. Parquet's binary columns had the same fault.

**Cause.** Rows were turned into JSON, whose encoder writes bytes as base64.

**Fix.** One function does that for both. Bytes that are UTF-8 text are read as that. A row whose text is other bytes is skipped and named.

**Test.** `test_bytes_are_read_as_their_text_or_skipped`.
