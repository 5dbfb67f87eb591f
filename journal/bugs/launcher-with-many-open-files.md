# No node started from a program with many open files

**Found by** a full run of the tests, in which one worker had over 1,024 descriptors. Each of its later runs failed with "the process that starts the nodes was killed".

**Cause.** The fork server inherits its link under the caller's number, and waited on it with `select`, which takes none above 1,023.

**Fix.** It waits with `multiprocessing.connection.wait`, at no cost. Why that worker had so many was not traced.

**Test.** `tests/lab/test_many_open_files.py`.
