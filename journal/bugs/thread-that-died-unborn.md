# A node hung for good after a short lack of memory

**Found by** the independent test of the operator's tools, which capped a running node's address space for 20 s.

**Cause.** A new thread got a cached stack, but no memory for its first frame. Python ignores that error, and `Thread.start` waits for ever.

**Fix.** A node exits 1 at any `MemoryError` that Python would ignore, and its service starts it again. That costs one idle thread.

**Test.** `test_a_node_exits_if_a_thread_dies_unborn_for_lack_of_memory`.
