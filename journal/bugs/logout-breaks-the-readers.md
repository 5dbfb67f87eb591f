# A logout broke the readers

**Found** by the independent test of what surrounds an office's box. When its user logged out during a reading, a sound file was skipped or the reading hung.

**Cause.** logind removes a user's semaphores in `/dev/shm`, and loky's workers open theirs by name whenever one starts.

**Fix.** `records/processes.py` replaces loky: each reader is a plain process with two pipes, and its death costs only its own file. The standard library's pools have the same semaphores. Never restarting an idle worker was rejected, since a worker that is starting, or that loky replaces for its memory, would still meet the fault. A reader now keeps its memory until the reading ends, where it gave it back after 20 idle seconds.

**Test.** `tests/records/test_reader_processes.py`.
