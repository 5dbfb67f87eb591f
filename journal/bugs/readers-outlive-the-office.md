# Readers' workers outlived a stopped client

**Found by** the retest of an office's files, which saw them live 19 s longer.

**Cause.** A worker ended only when it had been idle for 20 s.

**Fix.** The kernel kills it when its parent ends. That follows the thread that started it, so a reading must stay in one thread.

**Test.** `test_a_worker_ends_with_its_office`. A process that exits with a worker running had its standard error held open for 51 s before, and for under a second afterwards. No cost.
