# A bad partial download blocked a model for good

**Found by** the independent check of reported problems with models. One resumed answer that began early made every later start fail. So did a mirror that sends a range under status 200.

**Cause.** The draft was always kept and resumed, even when it could not be the start of the file.

**Fix.** A draft is removed if it is longer than the file, or if its transfer ended at another size. A broken connection or a full disk still keeps it.

**Test.** `test_a_download_that_cannot_carry_on_begins_again`.

**Cost.** Such a file is downloaded again from its start.
