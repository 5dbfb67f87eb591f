# A stop left a raw file in the temporary folder

**Found** by the independent test of what surrounds an office's box, by stopping a client while LibreOffice worked.

**Cause.** The reader that would have removed the copy is ended with SIGKILL.

**Fix.** A shell of its own removes the folder once neither the reader nor the program holds its pipe. A handler in the reader was rejected, since it would not run when memory or time runs out. It costs one small process for each conversion. A power cut still leaves the copy until the system clears its temporary folder.

**Test.** `tests/records/test_reader_processes.py`.
